# A source's work per request and per run

## Problem

At b5c4f279 the sources were the most expensive role: 1,060 ns per event at 3 million `freight` events/s, and 1,540 at 1.5 million. A profile of the former gave
70 ns to validation, 18 to copying the requests into the record, 47 to parsing the record again, 26 to selecting the labelled rows and 44 to splitting the pieces.
The rest was parity, sockets and wake-ups. Each request woke the role thread, which then polled everything.

## Roofline

An event has 83 bytes. A copy into a new heap array cost about 0.13 ns per byte, most of it for zeroing cold cache lines, and a cold read about 0.1.
So the least is 11 ns to take a request from gRPC, 8 to read it again at its dispatch, and 10 to write its data pieces. The headers of 40 columns take
about 1 ns per pass, and the stream indexes and labels about 2 ns each.

## Per event

Thread CPU time in ns per event, from a loop over runs of 15 requests of 500 `freight` events at label share 0.02. A run is dispatched 60 runs after its arrival, so its bytes are cold.
The figures are the best of 8 passes in each of two alternating JVMs, on a Zen 5 virtual machine with a load average of 70. Parity, whose code did not change, took 124 to 152 in all.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Text is validated by its dictionary, and ids by their header. Only a request that fails that is unpacked, to name the event | parse and validate | 84, 84 | 46, 41 |
| The payload is a concatenation that shares the requests' features. Its bytes are unchanged | payload and its CRC | 16, 17 | 10, 11 |
| Labels stay packed until something reads them | load | 26, 27 | 22, 26 |
| Labelled rows are selected as codes, not converted to float64 and packed again | select and pack | 37, 36 | 24, 24 |

The sinks' time for the gradient of the selected rows did not change, nor did their size.

## Tried and dropped

| Option | Result |
| --- | --- |
| Data pieces of 64 rows, whose codes start at whole bytes and need no shift ([patch](../experiments/event-path/aligned-pieces.patch)) | 33 and 35 ns against 42 and 37, while parity differed as much. **Wrong guess:** that the shifts were the cost. The split waits for its new arrays |
| Sharing the features of every request | With requests of 10 events, the four parts per request cost a tenth of a source in the passes for checksums, disk, socket and parser. Requests below 16 KiB are now copied |
| A gRPC marshaller that reads a message into one array, which its fields share | Not built. It saves one copy from a cached buffer, about 3 ns, but a small request would retain its whole bundle of up to 8 MiB outside every bound |
| Encoding pieces or selecting rows when a request arrives | Not built. 137 bytes of pieces would go cold instead of 76 bytes of payload, and need a bound of their own |
| Parity in the same pass as the split | Not built. The data pieces, which suffice without a failure, would leave 1 to 4 ms later |
| A queue of its own between the API and the role, which wakes the role at a number of bytes | Written, and dropped for `Environment.executeBy`, which keeps the order with other tasks by itself |
| Polling every millisecond only while a run is uncommitted or a request is blocked | Written, but not measured. It would save an estimated 400 wake-ups a second, 1% of the nodes' time at 1.5 million events/s. Requests must then wait for the end of the run interval instead of 1 ms, or each wakes the role again |

## Per run

**The size of a full run.** On a quiet 32-core machine the nodes took 4,390 ns per event at 1.5 million events/s, in 200 runs a second, and 2,720 at 6 million, in 320.
If all fixed costs are those of runs, that is 21 ms per run and 1,600 ns per event. From 3.8 million events/s on, 1.5 MiB closed every run, so the runs' part stayed at up to 1,100 ns per event however high the rate.
A larger constant would overrun the hedge of a copy on a link of 1 Gbit/s. So `RunSizer` lets a run hold what its source commits in 15 ms, between 1.5 and 4 MiB and within the 64 micro-batches of a dispatch.

| Load on two sources | Runs per second before | After |
| --- | --- | --- |
| `freight`, 1.5 million/s | 200 | 200 |
| `freight`, 6 million/s | 320 | 200 |
| `freight`, 12 million/s | 630 | 400 |
| `gaussian`, 3 million/s | 600 | 230 |

These counts are computed from the sizes.

One run each on 14 cores of the shared machine, with 20 processors, 1.3 million `gaussian` events/s and label share 0.02, where about 250 runs a second become 200:

| Size of a full run | Nodes, ns per event | Load generator | Median, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| 1.5 MiB | 5,247 | 1,477 | 28.2 | 84 |
| `RunSizer` | 4,996 | 1,441 | 30.8 | 85 |

The load generator does the same work in both, so half of the 5% may be noise. That machine could not carry the 3.8 million events/s from which `freight` runs grow.

A dispatch holds 64 micro-batches from 8 processor groups on, so it does not split these runs. A smaller fleet keeps its limit of 32: its window is 75 micro-batches per group, and must hold several dispatches.

## What limits one source

Estimated from the profiles, for 6 million `freight` events/s per source:

| Thread | ns per event | Busy |
| --- | --- | --- |
| Role | about 100, after the copy of the payload has left it | 0.6 of 1 |
| API loops | about 110 | 0.7 of one per connection |
| Workers, which also write the pieces to the sockets | about 450 | 2.7 of 4, so they are now 8 |

The sinks' window of 1,024 micro-batches limits the whole cluster to 512,000 events per round trip from a dispatch to the report of its results: 12 million events/s at 43 ms.

## Small requests

One overloaded profile, of 64 producers with 10 events per request, before small requests were copied. Of a source's 130 us per request, 40 were compilation and collection, 23 the parsing and joining of
segments, 19 the API threads, and 31 the role thread, where no step exceeded 6. Joining at the run's close would only move that work, and a producer with one request per run has no ranges to merge. Neither was built.
