# Sending from Python: bundles first, packing only in idle time

**Problem.** `send` from arrays reached 400,000 events/s in 0.2.0, and the target is 1.5 million. The
first guess, that the bytes were the cost, was wrong.

**Conditions.** 40 features, 10,000 Zipf streams, label share 0.02, 2 million events per call with the
construction of `Events` included, and a local cluster with 3 processors. The 32-core VM was shared
(load 15 to 70, steal up to 15%): one unchanged loop took 780 to 1,400 ns per event from run to run.
So the figures rank the options, and **the target is not shown to be met**: the best run was 1.22 million.

| Variant, on `freight`-like rows over loopback | Million events/s | Client CPU, µs per event |
| --- | --- | --- |
| Plain, one request per message, as in 0.2.0 | 0.39 to 0.58 | 1.0 to 1.3 |
| All packed, on 4 threads | 0.22 to 0.30 | 3.3 to 6.0 |
| Packed beforehand, so only gRPC is timed | 0.53 to 0.95 | 1.0 to 2.2 |
| The same with bundles | 0.67 (cold nodes) to 1.9 | 0.24 to 0.40 |
| Bundles, all packed, on 4 threads; on 2 | 0.39 to 0.44; 0.65 to 0.67 | 3.5; 2.2 |
| Bundles, plain | 1.19 to 1.36 at load 18; 0.56 to 0.69 at load 45 to 70 | 0.9 to 1.3 |

The final client against the earlier one, in three alternating rounds:

| | Final | Earlier |
| --- | --- | --- |
| `freight`, million events/s | 0.96 to 1.22 | 0.30 to 0.42 |
| `gaussian`, million events/s | 0.94 to 1.18 | not run |
| One event, median ms | 13.9, 12.1, 9.9 | 12.8, 13.2, 11.4 |

The earlier client took 2.9 to 3.8 µs per event in these rounds, against newer nodes than in the first
table. That difference is unexplained.

**Bundles.** A message and its response cost gRPC's Python layer 0.5 to 1 ms and 10 to 15 context
switches. So queued requests share a message (`bundled_requests`), as do their responses. Nothing of a
message commits before all of it has arrived, so its size is limited to 25 ms of the recent send rate.
Plain requests took 2.8 to 3.2 µs per event with 256 KiB messages, 1.6 to 1.7 with 1 MiB and 1.0 to 1.4
with 4 MiB.

**Packing in NumPy** costs at least 0.7 µs per event, more than the whole budget, and threads do not
help: a chunk needs hundreds of short calls, each of which hands over the GIL. With chunks of 16,000
events, 1, 2 and 4 threads took 1.0, 1.0 and 2.0 µs per event; with 128,000, 0.9, 0.7 and 0.6. One
request at a time took 3.3 to 5.2. So one thread packs ahead only while the process uses under 3/4 of a
core, and no request waits for it. Through a 1 Gbit/s proxy that gave 370,000 to 380,000 events/s, against
310,000 to 320,000 plain and 380,000 all packed. A compiled extension was not tried: it needs a compiler
at installation.

| Smaller change | Its own effect |
| --- | --- |
| One allocation for the two largest temporary arrays | 112,000 page faults per million events became 5,000 |
| Bit widths rounded up so that a word's codes fill whole bytes | About half the context switches with threads, for 78 bytes per row instead of 76; the time was within the noise |
| Plain features passed as a view until the message is joined | None measured: the source's gRPC thread was the busiest |
| The source prepares a bundle's requests in parallel | That thread went from 0.73 to 0.42 µs per event; the rate was within the noise |

`pandas.factorize` builds the dictionaries of all segments at once, on integers only. Stream names go
through a `dict`.
