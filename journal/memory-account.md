# One account of a node's memory

## Problem

Each queue had a bound, and the comment on that bound said that a node has at most five. A source has seven, and a sink more. Their sum, as fractions of the heap:

| Use | Bound |
| --- | --- |
| Result index | 0.25 |
| Waiting requests | 0.25 |
| Uncommitted requests, unsynced payloads, payload cache, loaded payloads, waiting dispatches, unsynced results, result reads | 0.1 each |
| A sink's tables | Up to 1, by the check of a job |
| Send queues | 160 MiB per source or sink, and 2 MiB per processor |
| Clients | 14.4 KB per connection (measured), for up to 49,152 |
| Imports, exports, stream dictionaries, calls that wait for the role thread | None |

The last row crashed real sinks: [imports](bugs/model/concurrent-imports-exhaust-sink-heap.md), [dictionaries](bugs/clients/dictionaries-exhaust-sink-heap.md) and [calls](bugs/clients/cancelled-calls-exhaust-starting-sink.md).
Slow links to three peers, and 10,000 connections beside a flood, did not crash a source of 384 MiB: it had at most 172 MiB live.

## Options

| Option | Verdict |
| --- | --- |
| Fixed shares that add up to the heap | Not built. The documented limits on micro-batches, producers and hash bits would each fall to a third or less, although they are rarely reached together |
| Refuse work while the collector reports a full heap | Not built. It reacts after the allocation, and the simulation cannot run it |
| **One counter; each use keeps its maximum, and also gets no more than the others leave** | Chosen |

- State cannot be refused where it arrives. So the sources, which know every node's heap, the job and the metadata, refuse events earlier when the order or the index would not fit beside the tables.
- A queue takes at most half of what is available to it. Otherwise the first stuck queue would reduce every other to its reserve.
- Each queue has a reserve of 1/128 of the heap or a few times that, and admits one item above its limit. `FullMemoryTest` drains a cluster on the reserves alone.
- Clients stay for long, so their allowance ignores the queues, which shrink for them.

## Wrong guesses

- The first version charged the table of the job of the sink's checkpoint. The simulation showed that a sink with an empty disk no longer has that job.
- After the first version, a restarted sink still ran out of heap. The guess was the tables that it loads. A heap dump showed 52,621 cancelled calls.
- With challengers and large micro-batches, the upper bound of the training buffers left no room for any export on the smallest admitted heap. An independent model tester found that. The charge now always leaves room for one.
- The clients' allowance first also closed connections. A job update with four challengers then shut everyone out of sinks with 3,000 subscribers, as that tester showed. Now only the heap's size closes connections, and 4,096 subscribers always fit.
  With them, the upper bounds of the widest job add up to 96% of a heap of 384 MiB, where they had 85%.

With simulated heaps of 256 KiB, which leave most queues their reserves, no seed of `SimulationTest` lost or changed a result. Some ended early, at a refused export or at a failover of up to 1.6 s.

## Several limits at once

Code 2+1, heaps of 384 MiB, 40 hashed columns with `hash_bits: 21`, micro-batches of 3,800 events, and a full backlog of 512 MiB. There were 9,700 producers with their own connections, 20 flooding ones, 23 unfiltered and 2,000 filtered subscribers that had stopped reading,
and three clients that kept importing and exporting. The processors were paused, one source had 20 Mbit/s, and one sink was killed and restarted. Other work saturated the cores.

| Build | Result |
| --- | --- |
| Without the account, and with fewer clients | The surviving sink ran out of heap |
| First version | The restarted sink ran out of heap in 2 of 2 runs with thousands of connections |
| With the calls' release on the role thread | No node exited, at most 204 MiB were live, and the 2.5 million events of the flood arrived once and in order. One run |

### With default heaps

One run at commit 8457cd30, on 32 vCPUs with ext4 and a steal of about 3 cores: heaps of 3 GiB, 20 processors, 8+2, 40 numeric and 5 hashed columns with `hash_bits: 22`, and label share 0.02.
16 producers offered 1.5 million events/s, and 16,411 more tried to open their own connections. 3 unfiltered and 4,092 filtered subscribers had stopped reading, and three clients imported and exported the table 61 times each way.
For 82 s, one source received 20 Mbit/s from the other nodes. Meanwhile one sink was killed, and restarted after 31 s.

| Question | Result |
| --- | --- |
| Did a node exit? | No, and none logged an error. After a major collection, which counts what was allocated during it, a source had up to 2,994 MiB and a sink 2,920 |
| Was the excess refused? | Yes: 8 subscriptions above 4,096, and 5,792 producers, because 20,000 file descriptors allow 10,602 connections. Both messages name the limit |
| Did every event arrive once and in order? | Yes at the main subscriber: 154,521,491. The three unfiltered ones got as many |
| Did the cluster drain? | **Not shown.** A client with 4,000 filtered subscribers had read 131 million results 100 s after they resumed, and the backlog stayed at 77%. A subscribers' process, apparently that one, had run out of its heap of 16 GB |
| Was the backlog full? | **No.** It was at 79% of 8 GiB when the subscribers resumed, and no event was refused for it |
| Was the rate sustained? | **No.** About 1 million events/s passed before the faults, and 0.25 million during them. The clients shared the cores |

At a hundredth of that load, with code 2+1, `hash_bits: 16`, heaps of 512 MiB and a backlog of 64 MiB, the backlog filled, events were refused, and the cluster drained within 7 s.

## CPU time

`experiments/one-machine/measure.sh` ran on an idle 32-vCPU AMD EPYC machine with ext4: 40 processors, 8+2 with 2 of every group paused, `freight` rows with unique ids, and label share 0.02.
The commits alternated, each run on a new cluster. No result was wrong, missing or refused. CPU is in seconds per million events, and the steal was at most 0.11, except 0.41 in the last run at 6 million.

| Million events/s | Warm-up + measured, s | Commit | Nodes' CPU | Processors' part | Generator's CPU | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.5 | 15 + 12 | 3dead732, without the account | 2.74; 2.78; 2.80 | 0.72; 0.75; 0.75 | 0.86; 0.88; 0.88 | 15; 15; 15 | 26; 26; 26 |
| 1.5 | 15 + 12 | d3e83307, with it | 2.74; 2.70; 2.82 | 0.72; 0.72; 0.74 | 0.88; 0.87; 0.90 | 15; 15; 15 | 26; 26; 26 |
| 1.5 | 15 + 8 | 205fe471 | 2.78; 2.80; 2.67 | 0.64; 0.64; 0.60 | 0.92; 0.92; 0.88 | 16; 16; 16 | 33; 28; 27 |
| 1.5 | 15 + 8 | 9d70a519 | 3.00; 2.94; 3.01 | 0.80; 0.82; 0.81 | 0.93; 0.90; 0.92 | 15; 15; 15 | 30; 25; 27 |
| 6 | 7 + 6 | 205fe471 | 2.15; 2.11; 2.20 | 0.69; 0.68; 0.71 | 0.84; 0.86; 0.86 | 29; 29; 29 | 70; 65; 60 |
| 6 | 7 + 6 | 9d70a519 | 2.56; 2.49; 2.70 | 1.06; 1.04; 1.13 | 0.87; 0.86; 0.91 | 27; 26; 30 | 63; 62; 178 |

The account has no measurable cost: its median is 1% lower, and the runs vary by 4%.

9d70a519 needs 8% more CPU time than 205fe471 at 1.5 million events/s, and 19% more at 6 million, mostly on the processors. The cause was not isolated. A candidate is f25a7dcb, since which two sources dispatch early and use the plan `LOOKAHEAD` at this label share.
The runs are short, so they include compilation, and rows of different lengths are not comparable.

## What it does not cover

- The charges are estimates, and bytes that several queues share count several times.
- Direct memory has its own bounds, of up to 0.7 of the heap on a sink. The launcher reserves 320 MiB beside any heap; a sink of 384 MiB reached 377.
- Queues of a few MiB, the metadata's tables of up to 8 MiB each, and a snapshot of the metadata while it arrives are not charged.
- A processor's and a controller's account has only the transport's queues.
