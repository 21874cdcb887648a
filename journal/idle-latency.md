# The latency of one event on an idle cluster

## Problem

One event took 20 ms on a new cluster and 12 ms after 200 events. The target is 10 ms.

All figures below are from 6 cores of a 32-vCPU AMD EPYC virtual machine with ext4 and 10 processors.
Other work held its load average at 45 to 200, so the times are two to five times those of a quiet machine.

## The floor

`perf record -e sched:sched_waking -e sched:sched_switch` recorded single unlabelled events. Following the wake-ups
backwards from the subscriber's thread gives the critical path. The wake-ups per stage are those of one typical event:

| Stage | Network hops | Wake-ups |
| --- | --- | --- |
| Client to source | 1 | 3 |
| Second copy, its sync and its confirmation | 2 | 11 |
| Proposal, append, sync and commit | 3 | 17 |
| Announcement, witness report and release | 3 | 6 |
| Dispatch, piece and reply | 3 | 8 |
| Decoding, and result to subscriber | 1 | 5 |

So the protocol needs 13 hops and two serial syncs. At 40 µs per wake-up, the floor of this design is about
2.6 ms without any computation. The traced paths took 17.7 ms on average, after the change below:

| Part | ms |
| --- | --- |
| Running on a core: controllers 3.9, sources 3.0, the client 2.4, the sink 1.8, a processor 0.6 | 11.7 |
| Waiting for a core, in 51 wake-ups | 5.3 |
| Waiting for the disk | 0.6 |

No timer and no batching delay is on the path. **Wrong guess:** that syncs and hand-offs dominate. Most of the
time is code that runs once per event: interpreted for its first 256 calls, and with cold CPU caches ever after.

## Options

Each row ran beside a second cluster on the same cores, and one client alternated its events between the two.
The options apply to controllers, sources and sinks. Medians to the result in ms, for consecutive sets of 60 or 80
events up to 40 ms apart:

| Option | Without | With | CPU seconds of the start |
| --- | --- | --- | --- |
| Transparent huge pages (kept), first run | 104, 57, 49 | 96, 51, 48 | 97; 95 |
| The same, second run | 64, 33 | 58, 31 | 111; 108 |
| `Tier3InvocationThreshold=10`, checked every 8 calls (kept) | 51, 29 | 45, 24 | 104; 106 |
| A threshold of 2 instead of 10, both with huge pages | 53, 27, 23 | 50, 26, 25 | 100; 109 |
| `CompileThresholdScaling=0.05`, which also lowers C2's thresholds | 98, 58, 48 | 95, 49, 43 | 118; 141 |

The kernel allowed no huge pages for shared memory, so ZGC's heap had none; the gain is probably the code cache's.
A host that allows them was not tested.

Both kept options together, in three alternating runs of `IdleLatency`. The builds also differ in unrelated fixes:

| | Before | After |
| --- | --- | --- |
| Events 1 to 80, ms | 54.6, 47.0, 39.1 | 36.5, 35.3, 31.4 |
| Events 241 to 320, ms | 31.6, 26.9, 20.0 | 16.6, 18.3, 18.5 |
| The nodes' CPU seconds during the events | 76, 67, 62 | 57, 59, 54 |
| Their CPU seconds for the start | 102, 104, 100 | 109, 106, 102 |

Under load the options cost nothing that could be measured. Three alternating runs of `bench` on a new cluster, with
the code 2+1, 100,000 `freight` events/s for 10 s and a label share of 0.02:

| | Before | After |
| --- | --- | --- |
| CPU seconds of controllers, sources and sinks | 45.2, 45.4, 46.6 | 44.5, 46.5, 46.0 |
| p99.9, ms | 1,246, 897, 638 | 237, 285, 275 |

## Not built

- Encoding and decoding a small micro-batch on the role thread would save 3 of the 51 wake-ups.
- Running a source's or sink's role on its transport thread would save about 12, but a loaded node needs both threads.
- The witness round costs 2 hops and about 1 ms. It keeps a commit known after the loss of two controllers' disks.
