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

## What it does not cover

- The charges are estimates, and bytes that several queues share count several times.
- Direct memory has its own bounds, of up to 0.7 of the heap on a sink. The launcher reserves 320 MiB beside any heap; a sink of 384 MiB reached 377.
- Queues of a few MiB, the metadata's tables of up to 8 MiB each, and a snapshot of the metadata while it arrives are not charged.
- A processor's and a controller's account has only the transport's queues.
