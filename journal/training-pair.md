# One training pair

## Problem

Under `lookahead`, every sink received every labelled row and computed every update. With 8 sinks and all events labelled, a source sent 600 bytes of rows per `freight`
event beside 135 of pieces, and the cluster did the same arithmetic eight times. `handoff` avoids both, but needs the whole model at every holder, which rules out large models,
and it cannot start before the commit.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How does a sink know that it trains? | A role in the metadata; or the holder's message | The message (`TrainingAssignment`). A sink trains on any rows that it gets and accepts any sink's models, so a change of the pair needs no agreement and no handover |
| Which pair? | | The active pair with the lowest number, those in two zones first. A holder passes over one that is silent, has finished the run, or is more than its window behind the decoding pair |
| Why not "whose window contains the run"? | | In an overload the pairs' windows end at slightly different micro-batches. The training would alternate between them, with a hop per run |
| Why pass over a pair that has finished the run? | | After its outage, a pair dispatches runs that the others have passed by fetching the rows. It would otherwise have to hedge each of them |
| Who sends the versions to the holder? | The decoding pair, once it has the models; or the training pair | Both. The direct way saves a hop and a wait for the decoding pair, and the other covers runs without labels and a lost message |
| Who repairs a missing model? | A new request to the training pair; or the existing hedge | The hedge, whose rows also go to the decoding pair. Other pairs fetch rows as before, so no result depends on the training pair |
| Where does the chain run? | | From 512 labelled rows on, on the thread for updates. At 5 million labelled events/s it would take a third of the role thread. The 150 rows of a run at label share 0.02 take about 50 µs, less than two wake-ups |

## Bytes and work

Calculated for `freight` with 8 sinks and all events labelled. A row has 75 bytes, and a model under 1 per event.

| Per event | Rows to all sinks | One training pair | `handoff` |
| --- | --- | --- | --- |
| Bytes that the sources send for training | 600 | 150 | 11 |
| Bytes that a training sink receives, with its quarter of the replies and manifests | 86 | 86 | |
| Bytes that another sink receives | 86 | 13 | 13 |
| Nodes that compute the gradient | 8 | 2 | 2 |

At label share 0.02 the rows are about as small as the models, and a run needs up to 12 more small messages with 8 sinks. That is the price of one design for all shares and model sizes.

## Latency in the simulation

`NoisyClusterTest`, two seeds of 3 s, as median / p99.9 in ms. It counts hops and stalls, and neither bytes nor CPU time, so it can show only the cost of the change: none beyond the
noise between seeds. The additional hop to the decoding pair overlaps the processors' work.

| Sources, sinks | Label share | Plan | Quiet | Half of the sources stalled | All nodes stalled |
| --- | --- | --- | --- | --- | --- |
| 8, 4 | 0.02 | Rows to all sinks | 27 / 43 | 32 / 84 | 40 / 104 |
| | | Training pair | 26 / 43 | 32 / 87 | 41 / 116 |
| 8, 4 | 1.0 | Rows to all sinks | 26 / 43 | 32 / 97 | 41 / 119 |
| | | Training pair | 26 / 43 | 31 / 88 | 40 / 120 |
| | | `handoff` | 26 / 43 | 32 / 82 | 39 / 112 |
| 16, 8 | 0.02 | Rows to all sinks | 27 / 44 | 33 / 88 | 48 / 118 |
| | | Training pair | 27 / 43 | 33 / 88 | 48 / 123 |
| 16, 8 | 1.0 | Rows to all sinks | 27 / 43 | 34 / 97 | 47 / 131 |
| | | Training pair | 27 / 44 | 34 / 94 | 47 / 125 |
| | | `handoff` | 28 / 46 | 33 / 87 | 43 / 115 |
| 2, 2 | 0.02 | Training pair | 15 / 23 | 20 / 66 | 27 / 89 |
| | | `handoff` | 15 / 23 | 19 / 64 | 26 / 83 |

## Real processes, and the choice of `auto`

One run each, on `freight` rows and ext4. No result was wrong. CPU time is in ns per event.

| Cluster and load | Figure | Training pair | `handoff` |
| --- | --- | --- | --- |
| Quiet 32 cores; 8 sources, 4 sinks, 2 million/s, label share 1.0 | Median / p99.9, ms | 34.9 / 60 | 34.4 / 58 |
| | CPU time of sources + sinks | 2,992 + 1,376 | 3,803 + 1,130 |
| 14 shared cores; 2 sources, 2 sinks, 1 million/s, label share 0.02, all processors paused for 10 s | Output while draining, million/s | 2.85 | 2.54 |
| | CPU time of sources + sinks meanwhile | 1,209 + 857 | 1,421 + 822 |
| 32 cores; the same at 6 million/s, paused for 2.5 s | Recovery, s | none, with a steal of 1.2 | 7.0 |

Two further pairs of runs on the shared cores were overloaded by steal, and show nothing. Stalled processes were not measured.

**`auto` was left unchanged at first.** With many labels the latencies are equal, and the training pair saves 11% of that CPU time, but needs 150 MB/s into one sink, which weak links do not carry. With two sources and few labels it saves
the second holder's work and adds a round trip, and the last row is [unexplained](run-bookkeeping.md#open). `experiments/training-pair/prefer-lookahead.patch` makes that choice.

### `lookahead` from three sources on

[Early dispatch](early-dispatch.md) changed that comparison: only under `lookahead` does no committed run wait for a holder. With every event labelled, as median / p99.9 in ms:

| Cluster and load | `lookahead` | `handoff` |
| --- | --- | --- |
| One machine, 8 sources that stall a quarter of the time, 2 million `freight` events/s | 29 / 136 | 40 / 137 |
| Separate machines, 16 sources, 3 million flights/s; the fleet of `handoff` was quieter | 44 / 112 | 58 / 121 |

So `auto` now assumes links of 10 Gbit/s instead of 1, and keeps `lookahead` up to 250 MB/s of labelled rows instead of 25.
**The cost** is bandwidth: the sources send 417 bytes per labelled `freight` event instead of 278. By calculation, three sources on links of 1 Gbit/s then carry 0.9 million such events a second instead of 1.35,
and a training sink's link limits any larger cluster to 1.45 million. Such a cluster should set `plan: handoff`. A choice by measured bandwidth was not built: a sink sees its own link saturate, but not a source's.

**That was wrong for few sources.** In [the fault matrix](separate-machines.md#the-users-load-commit-6e713e64) with 3 sources and 1.5 million labelled `freight` events/s, a source's link filled at 270 to 340 MB/s, and results were up to 38 s late.
The rule had counted only the training sink's link. It now also counts a source's, with one source failed and 70% of slack: the limit is 31 MB/s of labelled rows for each source but one.
That is 0.75 million `freight` events/s with 3 sources, and 2.6 million with 8.

`auto` also chose `coded` whenever updates were rare. That assumed a low rate of events, but it also held for any rate of unlabelled events and for a frozen model, and no run was then dispatched early.
In `NoisyCluster` with 8 sources at label share 0.02, a fifth to a quarter of the updates were coded, and the median with all nodes stalled was 28 to 29 ms instead of 26. From three sources on, `auto` no longer chooses it.
Two sources never dispatch early, and keep both choices.

## Faults

`TrainingPairTest` has three pairs. A paused training sink causes no gap of 50 ms. Without a whole pair, the others keep scoring, and the first pair trains again after its return.
If both training sinks are cut off from all other sinks but still reach the holders, every run of the other pairs is hedged within the budget, and results were 336 ms late. Before, that partition cost nothing.

| Planted bug | Found by |
| --- | --- |
| `publish-stale-trailing-version` | 1 of 12 seeds with several pairs |
| `publish-stale-model` | 3 of 12 |
| `train-past-missing-rows` | 1 of 12 general seeds |
| `train-on-silent-pair`, `depend-on-training-pair` | `TrainingPairTest` |

**Wrong guess:** that a repair's rows for the decoding pair are needed for progress. Without them the test still passed, because by the next repair the training pair has finished the run and is passed over.

## Not built

- **Deleting `handoff`.** With one pair, the training pair is the old `lookahead`, so its loss on weak links stands: a p99.9 of 611 ms against 83 ([handoff.md](handoff.md)).
- **A pair that only trains.** With four pairs, its input would fall from 86 to 75 bytes per event, and the decoding capacity by a quarter; with two pairs, by half. It also needs a new rule in the log.
- **Unpacking ahead of the chain.** The chain took 85 ns per event on unpacked rows and takes 67 on packed ones ([unpacking.md](unpacking.md)), since 320 bytes from another core cost more than unpacking 75.
  Its 15 million events/s would need 1.1 GB/s into one sink.
