# Ten minutes without scoring

## Problem

At 3,000 micro-batches/s, 10 minutes are 1.8 million micro-batches, in 120,000 runs at 200 a second and in up to 480,000 with shorter runs.
The order held 1,000,000 micro-batches in 100,000 [spans](order-spans.md), and busy producers are refused at three quarters of any limit.

## Decision

- **The limit of 100,000 spans stays.** A span takes about 1 KB on the heap, and a controller has 384 to 512 MiB for its state, two snapshots and their copies.
- **Runs grow with the spans in use** (`OutagePacing`). All sources together close one per 40 ms times the used fraction, so 75,000 spans last over 18 minutes, whatever the usual interval and the number of sources.
  A run may hold what its source commits in that interval, up to 4 MiB. No detector of an outage is needed: a working cluster retains about 100 spans, which gives 0.04 ms.
- **A micro-batch takes 8 bytes instead of 16, and 3,000,000 may be retained.** Its first row is implied, so a micro-batch after a rejected request starts another span. A full snapshot grows from 16 to 24 MB of them, not to 48.

| Rejected | Reason |
| --- | --- |
| Varints, about 7 bytes | No random access, and a run can have 30,000 micro-batches |
| One long interval from 400 ms of outage on | Delays acknowledgements in short outages, which need no more spans |
| Not counting unscored micro-batches against the result index | Scoring would have to stop at that limit, so one absent subscriber would stop the others' results |

## The other bounds

| Bound | At 1.8 million micro-batches |
| --- | --- |
| `backlog.max_bytes` | 4 KiB per micro-batch, which is 7.4 GB, beside the events |
| The result index | 0.59 of its limit with the default heap of 3 GiB and one sink pair. Below 2.4 GiB, or with more pairs, it binds first |
| Runs of 4 MiB | 75,000 hold 300 GB, which `gaussian` rows reach after 9 minutes at 1.5 million events/s |
| Snapshots | A controller's log files took 56 MB. Leaders changed about once in 30 s, most likely while they built a snapshot |

## Measurements

`experiments/outage/measure`: real processes with default heaps, 30,000 events/s in micro-batches of 10, and all processors paused for 600 s. A controller, a source and a sink were killed and started again in the last two minutes.
Other work kept the 32 cores at a load average of 40 to 120, so the times are upper bounds.

The first run absorbed 1.8 million micro-batches without a refusal, and drained them in 61 s. All 23.6 million results were right.
At its end, a controller had 94 to 110 MiB of live objects, a source 217 and a sink 121. It showed two defects:

| Defect | Cause | Fix |
| --- | --- | --- |
| Acknowledgements took 34 s during the drain | A restarted sink measures no rate until the commits that it has missed are scored, so its credit was that of an idle cluster | After an outage, the unused credit may also be an eighth of the backlog (`CreditWindow`) |
| They paused for 1.8 s after the source's kill | Each node added a holder to 45,000 spans in one step, for each of seven proposals | A scan proposes at most 4,096 spans (`HolderReplacer`) |

Reading the code found a third: after a long pause, a holder built every missed micro-batch as a message, only to estimate the rate.

In a second run, the machine ran out of memory after 105 s and ended the load generator.

The third, with both fixes and a load average of 90 to 190, again had no refusal and no wrong result. The backlog of 1.8 million micro-batches drained in 25 s.

| Phase | Acknowledgements' p99.9 in ms, first run | Third run | Their longest gap, first run | Third run |
| --- | --- | --- | --- | --- |
| Outage | 110 | 150 | 156 | 178 |
| Controller's restart | 117 | 152 | 115 | 138 |
| Source's restart | 1,845 | 2,136 | 1,789 | 1,218 |
| Sink's restart | 319 | 342 | 249 | 335 |
| Drain | 34,537 | 152 | 522 | 129 |

The source's restart still exceeds the 1 s of P8 on that machine, and was not profiled. Each addition of a holder still makes every node check all of its retained records.
