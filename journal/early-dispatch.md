# Dispatch before the commit

## Problem

A committed run still needed its holder twice: to send the manifests and labelled rows, and, after the versions had come back, to encode and send the pieces.
Results leave in one order, so a stall of any source in that time delayed the results of all others. Producers [leave a source](source-weights.md) that is slower than the rest, but that gains nothing if all stall alike.
With every source stopped for a quarter of the time, the median was 56 ms instead of 32.

## Design

The source dispatches a run while its record is being synced, and the sinks send the versions to the processors. [The architecture](../docs/internals/architecture.md#early-dispatch) has the steps.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What if the commit rejects rows? | The early dispatch is a prediction. Source and sinks compare it with the commit by one function, and on a mismatch the holder dispatches as before | Boundaries fixed at the source, with masks. They need a new rule in the log, a second layout of replies, and the mask in training, decoding and manifests, for the few mismatches below |
| When may the source propose? | When its workers have sent the messages, and both copies are synced | Acknowledgements by k processors and one sink of each pair, with hedges of their own: 14 more messages a run. The copy is larger than any piece and leaves by the same link, so its outcome is rarely earlier than their arrival, and the sinks already hedge a lost piece |
| How do replies find their micro-batch? | The sink's versions give the processor the numbers, so a reply is what it was before | Replies by record and index, which every sink would have to hold until its commit arrives |
| Who sends the versions? | The decoding pair, which needs the models anyway | The training pair. It saves a hop for the other pairs' runs, but would send 2(k+r) messages for every run of the cluster |
| How does the holder know that a run needs no dispatch? | It is the source, and remembers | A flag in the log. A source that restarts or is not the first holder causes one duplicate dispatch without it |
| Which pair? | The active pairs in turn, without one that is silent or 60 ms behind another. The commit names it, and takes another if it has retired | The pair with the fewest events, which all sources would choose at once |
| What does a full processor drop? | The oldest, as before | The newest. The sources bound what is in flight far below the processor's limit, so the oldest are pieces that no commit has accepted, and they would block all others for 5 s |
| With two sources? | Not used | Each run waits for both sources anyway, and the versions' messages cost CPU time |

Under `handoff` the pieces and manifests go early too, but one of the two holders must still train after the commit.

## Latency in the simulation

`NoisyCluster` with 8 sources and 4 sinks, two seeds of 6 s, as median / p99 / p99.9 in ms. Each stalled node is stopped for a quarter of the time.

| Plan, label share | Build | Sources stalled | Sources, sinks and controllers stalled |
| --- | --- | --- | --- |
| `lookahead`, 0.02 | Runs of 30 ms | 32.4 / 78 / 95 | 41.6 / 98 / 121 |
| | Runs of 10 ms | 22.3 / 64 / 80 | 33.9 / 87 / 105 |
| | Runs of 10 ms, early dispatch | 17.8 / 58 / 76 | 26.3 / 82 / 108 |
| `handoff`, 1.0 | Runs of 10 ms | 21.6 / 67 / 90 | 33.3 / 87 / 108 |
| | Runs of 10 ms, early dispatch | 19.1 / 63 / 86 | 29.7 / 100 / 136 |

Under `lookahead` the sinks hedged 0.2% of the micro-batches instead of 10% with stalled sources, and 0.4% instead of 5% with all nodes stalled. The holders repeated 0.4% and 1.5% after a mismatch.
The tail hardly moves, because it consists of events that wait for stalls of their own source.

## Stalled processes

`experiments/event-path/measure-stalls 1 LABEL_SHARE` with 30 s of warm-up, on an otherwise idle 32-core machine with ext4: 8 sources, 4 sinks, 2 million `freight` events/s.
Each row is one run of 44745b6d, with the named parts switched off, at a steal of about 0.1 or less. No result was wrong or refused. A cell has the median / p99.9 in ms, and CPU time is that of all nodes in ns per event.

| Label share, plan | Runs, ms | Early | None | Four sources, 0.5 | Every source, 0.25 | All nodes, 0.25 | CPU time | Hedged micro-batches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.02, [0.4.0](source-weights.md#stalled-processes-on-an-idle-machine) | 30 | No | 36 / 66 | 52 / 139 | 64 / 168 | 88 / 201 | | |
| 0.02, 6959aa86, as there | 30 | No | 32 / 53 | 37 / 64 | 56 / 154 | 71 / 179 | | |
| 0.02, `lookahead` | 10 | No | 18.1 / 32 | 20.7 / 36 | 48.4 / 153 | 69.1 / 197 | 6,546 | 11,386 |
| | 20 | Yes | 23.4 / 40 | 27.6 / 43 | 33.8 / 127 | 49.7 / 163 | 5,580 | 5,193 |
| | **10** | **Yes** | 15.7 / 43 | 19.2 / 31 | 26.4 / 118 | 44.6 / 153 | 6,900 | 4,232 |
| 1.0, `handoff`, as `auto` chooses | 10 | Yes | 19.2 / 37 | 23.0 / 38 | 39.6 / 137 | 70.8 / 192 | 8,500 | 13,610 |
| 1.0, `lookahead` | 10 | Yes | 16.4 / 32 | 18.8 / 31 | 29.0 / 136 | 60.5 / 181 | 7,257 | 9,594 |

Shorter runs gain 14 ms without stalls, and almost nothing once all nodes stall. Early dispatch gains 2 ms without stalls, and 22 to 25 ms with them.
The holders repeated 1.8% of the micro-batches after a mismatch, with requests that fill a part of a micro-batch. With a few events per request that share will be higher, and was not measured.

A run at label share 1.0 with 30 ms and no early dispatch was overloaded by a steal of 5 cores: its medians were 1 to 7 s, and 82 ms in the last phase.

**The costs.** Early dispatch adds 5% to the CPU time, nearly all at the processors, which wake three times for a run instead of once. The sinks send 13 more bytes per event and the sources 6 fewer.
An acknowledgement waits for the encoding, so the median of `store` rose from 2.8 to 5.4 ms, while `train` and `process` together fell from 6.1 to 1.4. Under `lookahead` at label share 1.0 the sources send 417 bytes per event instead of 278.

## Against 0.4.0

`measure-stalls SEED LABEL_SHARE` with its 40 s of warm-up, on an otherwise idle 32-core machine with ext4. The builds alternated. No result was wrong or refused. A cell has the median / p99.9 in ms.

| Label share | Seed | Build | None | Four sources, 0.5 | Every source, 0.25 | All nodes, 0.25 | Nodes' CPU time, ns per event | Hedged micro-batches | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.02 | 1 | 0.4.0 | 39.5 / 64 | 57.1 / 157 | 73.5 / 209 | 95.9 / 239 | 6,925 | 8,294 | 0.30 |
| | | f9aa5163 | 15.5 / 30 | 17.4 / 30 | 26.3 / 122 | 50.9 / 222 | 6,857 | 4,019 | 0.20 |
| | 2 | 0.4.0 | 35.7 / 59 | 51.8 / 133 | 63.6 / 156 | 86.4 / 208 | 6,452 | 6,631 | 0.03 |
| | | f9aa5163 | 14.9 / 28 | 17.9 / 31 | 23.5 / 124 | 45.4 / 153 | 6,529 | 3,118 | 0.02 |
| | 3 | 0.4.0 | 36.8 / 64 | 52.5 / 138 | 64.5 / 185 | 85.0 / 214 | 6,547 | 10,019 | 0.03 |
| | | f9aa5163 | 15.0 / 29 | 17.8 / 34 | 23.0 / 114 | 39.7 / 142 | 6,535 | 2,850 | 0.02 |
| 1.0 | 1 | 0.4.0 | 38.8 / 63 | 54.3 / 136 | 68.5 / 173 | 86.3 / 193 | 7,706 | 19,642 | 0.07 |
| | | 24b01268 | 18.3 / 38 | 22.3 / 39 | 36.6 / 140 | 58.7 / 174 | 8,314 | 12,891 | 0.03 |
| | 2 | 0.4.0 | 43.8 / 73 | 56.3 / 126 | 69.2 / 179 | 96.0 / 206 | 7,843 | 15,608 | 0.58 |
| | | 24b01268 | 26.0 / 83 | 23.5 / 40 | 53.1 / 151 | 73.2 / 193 | 8,517 | 12,235 | 0.87 |
| | 3 | 0.4.0 | 37.8 / 61 | 53.4 / 134 | 66.4 / 164 | 92.0 / 216 | 7,737 | 15,457 | 0.10 |
| | | 24b01268 | 25.2 / 110 | 24.7 / 40 | 47.4 / 151 | 92.4 / 218 | 9,123 | 10,742 | 0.14 |

| Ratio of the medians | None | Four sources | Every source | All nodes |
| --- | --- | --- | --- | --- |
| Required | 0.65 / 0.8 | 0.6 / 0.6 | 0.7 / 0.7 | 0.7 / 0.7 |
| Label share 0.02 | 0.41 / 0.45 | 0.34 / 0.23 | 0.36 / 0.66 | 0.53 / **0.72** |
| Label share 1.0 | 0.65 / **1.32** | 0.43 / 0.30 | 0.69 / **0.87** | **0.79** / **0.93** |

At label share 0.02 only the last tail misses its ratio; seed by seed it is 0.93, 0.74 and 0.66. **The nodes need as much CPU time as under 0.4.0** there, and 10% more at label share 1.0, where both builds chose `handoff`.
At 1.0 the new build varies much more than the old one. The host seems to have slowed for the third seed: [the runs that followed each](cheap-messages.md#with-early-dispatch) needed a fifth more CPU time in both builds. These misses were not profiled.

## What the tail consists of

The simulation, with early dispatch under `lookahead`, two seeds of 8 s:

| Stalled | Sinks | Controllers | Sources | Sources, sinks | Sources, controllers | All three |
| --- | --- | --- | --- | --- | --- | --- |
| Median / p99.9, ms | 17 / 47 | 17 / 66 | 18 / 75 | 21 / 83 | 21 / 94 | 26 / 95 |

The tail is now before the commit. An event meets two or three stalls of up to 50 ms, of its own source, of the holder of its copy and of the leading controller, and each is about as short as the timeout of its hedge or election.
In the real run the p99.9 of `queue`, `store` and `commit` were 55, 78 and 68 ms.

At label share 1.0 the p99.9 of `schedule` was 85 ms instead of 3, and 5% of the micro-batches were not dispatched early: the window was full. It counted another pair's labelled rows unpacked, four times their size.
It now counts them packed, which makes it 1.6 times as long in that layout. That change was not timed.

`auto` then chose `handoff` there, and [now chooses `lookahead`](training-pair.md#lookahead-from-three-sources-on). One run of bcfea6ea at label share 1.0, with seed 1 and a steal of 0.5, against the medians of 0.4.0 above:

| | None | Four sources | Every source | All nodes |
| --- | --- | --- | --- | --- |
| Median / p99.9, ms | 18.4 / 39 | 23.0 / 42 | 32.6 / 144 | 51.0 / 174 |
| Ratio | 0.47 / 0.61 | 0.42 / 0.32 | 0.48 / **0.83** | 0.55 / **0.84** |

Two tails still miss 0.7. Over all phases, the p99.9 of `queue`, `store`, `commit` and `train` were 97, 82, 69 and 88 ms, so no one stage makes them. Two causes are likely, and neither was removed:

- **Repeated dispatches.** 1.8% of the micro-batches differed from their early dispatch, because a producer had repeated its requests at another source. A stalled holder then delays the order, which shows as `train`. Masks would avoid that.
- **A source's work after a stall,** at 4 µs per event. Its profile, taken with 3 sources, is flat: system calls take about 20%, and the largest part of its own is the joining of segments, with 8%.

## Later changes

| Change | Evidence | Gain alone |
| --- | --- | --- |
| A pair that hears no reports of the training pair gets the labelled rows | With that partition, each run was hedged, the output fell to 60% and results were 330 ms late (`TrainingPairTest`) | Within that test's 200 ms |
| A source passes over a pair that is behind | On separate machines, the worst spike came while both sinks of one pair had steal | Not measured |
| A holder looks for the end of a window only when the next run is its own | That search was 12% of a sink's role thread with 16 sources at 10 million events/s, where sinks hold almost no runs | Not measured |
| [A throttled source dispatches after the commit](bugs/latency/early-dispatch-under-overload.md) | | |
| [A rejected request repeats only its own micro-batch](bugs/latency/duplicates-repeat-whole-dispatch.md) | | |

**Wrong guesses.** That a copy's outcome shows the pieces' arrival well enough for flow control: on saturated links it does not, as the last row found. That the longer runs of an update chain that is behind cause the tail of `handoff` under stalls:
without them the simulation gave 29 / 140 instead of 29 / 124, and without early dispatch 33 / 116.

## Planted bugs

| Patch in `experiments/planted-bugs` | Found by |
| --- | --- |
| `early-ignore-checksum`, `early-ignore-job-epoch`, `early-ignore-freeze`, `early-ignore-rejected-rows` | `EarlyDispatchTest`, as a wrong prediction or a failed check of the manifest |
| `early-encode-stale-values` | `EarlyDispatchTest`: the source stops at an infinite value |
| `early-name-retired-pair`, `early-ignore-window`, `early-unbounded-at-source` | `EarlyDispatchTest` |
| `early-release-payload` | `SimulationTest`, from seed 1 on |
| `early-unbounded-at-sink`, `early-reply-without-history` | Unit tests only |

`SimulationTest`'s seeded scenarios also passed once with early dispatch enabled for two sources, which three quarters of them have.
