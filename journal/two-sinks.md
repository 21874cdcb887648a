# No driving sink

## Problem

In 0.3.0 one sink requested every dispatch, sent every model and decoded every reply. The other took over after 70 ms without a heartbeat, or on request.
A kill cost 203 to 336 ms, and a slow link 2.2 s. Four classes chose the driver, and on a saturated link each trial discarded the work in flight.

## Design

Holders dispatch at the commit, and everything that a sink needs goes to both sinks. Each runs the same pipeline and can request what is missing.

| Question | Options | Choice |
| --- | --- | --- |
| Where does a trainer get a lost model? | From the preceding trainers, which recompute from the checkpoint; or from a sink | From either sink. Both follow the whole chain anyway, so no recursion is needed |
| Who chooses the plan? | The source, in the commit entry; or the sinks, in their reports | The sinks. During an outage a whole backlog would be committed under the plan of the idle cluster, `coded`, and drain at one round trip per update. If the two holders see different reports, a run has one trainer, or a needless second |
| Who chooses the processors? | A function of the order; or the holder | The holder, by its load and the sinks' suspicions. The manifests name them, so nothing has to be derived |
| What does a sink that missed messages do? | Requests them; or takes the other sink's results | Takes the results while the other is ahead. A sink with a slow link would otherwise double the work of every holder and processor |
| When is parity encoded? | While the holder waits for the versions; or afterwards | Afterwards. Parity can be many times larger than its rows, and a whole window of it would wait. Data pieces leave first |
| Do sinks get whole models? | Only intercepts and each run's last model; or all | All, so that a checkpoint can follow any micro-batch. At 40 features and 3,000 updates a second, each sink receives about 2 MB/s |

## What the simulation found

- **Replies can precede a sink's own model or metadata.** A sink keeps early input, and decodes only once its chain has the version.
- **A sink that is ahead may supply nothing.** If it still reported but received nothing, it did not learn that the other was behind, and that one never requested
  what it had missed: output stopped for good (`LaggingSinkTest`). A sink now leaves its gaps to the other only while that one has advanced within 200 ms.
- **`lookahead` became dearer.** The labelled rows go to both sinks. With the sources' links saturated, a quiet producer's results took up to 399 ms, in 14 of 20 seeds over 200.
  Two sources both hold every run, so under `handoff` neither rows nor models have to move before the pieces do. With that as their plan, none of the 20 exceeded 200 ms.
- **A shared link carries each reply twice.** The tests whose one link stands for all processors' output now have half the capacity. `OverloadTest`'s link was doubled, to keep carrying half of the load;
  `FloodTest` is unchanged ([fairness.md](fairness.md#credits-replace-the-throttles)).

## The fault matrix in the simulation

`FaultMatrixTest`: 6,700 events/s from 16 producers, with the real Java state machines of producers and subscriber. The worst latency of 8 seeds, in ms,
through a fault of 2 s and the 2 s after it. Most seeds have 17 ms without a fault. No sink's fault paused the output for 50 ms.

| Fault | Source | Sink |
| --- | --- | --- |
| Kill and restart | 88 | 38 |
| Pause of 100 ms | 112 | 32 |
| Pause of 2 s | 113 | 32 |
| Stutter of 50 ms in 100 | 87 | 31 |
| Partition | 116 | 39 |
| 1% of the messages stall their link for 200 ms | 140 | 36 |
| Input at about a tenth of its need | 98 | 32 |
| Output at about a tenth of its need | 124 | 28 |
| Disk delay of 500 ms | 75 | 17 |

Most of a source's figure is the producers' hedge timeout: 25 ms plus twice their baseline latency, which starts at 25 ms.
