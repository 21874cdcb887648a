# Dispatch before the commit

## Problem

A committed run still needed its holder twice: to send the manifests and labelled rows, and, after the versions had come back, to encode and send the pieces.
Results leave in one order, so a stall of any source in that time delayed the results of all others. Producers [leave a source](source-weights.md) that is slower than the rest, but that gains nothing if all stall alike.
With every source stopped for a quarter of the time, the median was 56 ms instead of 32.

## Design

The source dispatches a run while its record is being synced, and the sinks send the versions to the processors. [The architecture](../docs/architecture.md#early-dispatch) has the steps.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What if the commit rejects rows? | The early dispatch is a prediction. Source and sinks compare it with the commit by one function, and on a mismatch the holder dispatches as before | Boundaries fixed at the source, with masks. They need a new rule in the log, a second layout of replies, and the mask in training, decoding and manifests, for the few mismatches below |
| When may the source propose? | When its workers have sent the messages, and both copies are synced | Acknowledgements by k processors and one sink of each pair, with hedges of their own: 14 more messages a run. The copy is larger than any piece and leaves by the same link, so its outcome is rarely earlier than their arrival, and the sinks already hedge a lost piece |
| How do replies find their micro-batch? | The sink's versions give the processor the numbers, so a reply is what it was before | Replies by record and index, which every sink would have to hold until its commit arrives |
| Who sends the versions? | The decoding pair, which needs the models anyway | The training pair. It saves a hop for the other pairs' runs, but would send 2(k+r) messages for every run of the cluster |
| How does the holder know that a run needs no dispatch? | It is the source, and remembers | A flag in the log. A source that restarts or is not the first holder causes one duplicate dispatch without it |
| Which pair? | The active pairs in turn. The commit names it, and takes another if it has retired | The pair with the fewest events, which all sources would choose at once |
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
