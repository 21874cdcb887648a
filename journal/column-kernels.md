# CPU time of the packed data path

## Problem

The first packed data path delivered 1.7 million `freight` events/s on one 32-core machine with 400
processors, against a target of 6 million. Every stage unpacked a micro-batch to 160 KB of rows,
copied it, and gathered its columns again. **The nodes' stages are now 1.7 to 3.8 times faster alone, but the
cluster has not been shown to be faster, and the target is missed.**

[unpacking.md](unpacking.md) continues this work.

## Rooflines

For 40 features and 8+2, at 3 GHz. The rooflines are estimates from instruction counts.

| Role | Work per event | Roofline, ns | Per message |
| --- | --- | --- | --- |
| Producer | 40 decimal tests and codes, one hash | 100 | one request per micro-batch |
| Source, input | a header per column; 5 copies of 83 bytes | 60 | one copy and one record per micro-batch |
| Holder | 40 codes read twice and written once, 20 parity limbs; 2 copies of 135 bytes | 150 | 11 messages per run |
| Processors | 40 values and 20 limbs of 19 operations, scalar | 350 | 20 wake-ups and 10 replies per run |
| Sink | 5 digits, one sigmoid | 30 | 11 messages out and 11 in per run |

That is 0.6 CPU seconds per million events in the nodes, plus about 0.4 for loopback traffic.

## Each change, on one thread

Nanoseconds of thread CPU time per `freight` event: the first quintile of passes over 64
micro-batches. These are single runs on a busy machine, whose load average fell from about 35 to 18
between the columns. At 57, the same code took up to twice as long.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Bound magnitudes from column headers; unpack only a column whose bound is too large | validation | 199 | 53 |
| Cut data pieces from codes, select labelled rows by index, and give parity one column at a time | dispatch | 1,010 | 469 |
| Vector kernels to standardize, measure, split and combine a column | dispatch | 469 | 416 |
| Branch-free table scan in a slice, together with parity sums in registers | dispatch | 416 | 298 |
| Columns in reused arrays, four codes per load | data pieces, C1 | 959 | 553 |
| The same, and the range of parity limbs from their OR | parity pieces, C1 | 429 | 188 |
| Four codes per store, without a branch | packing | 289 | 245 |

Payloads, pieces and replies have the same sizes as before: 82.5, 134.5 and 19.3 bytes an event. On
`gaussian` rows, validation fell from 179 to 79 and dispatch from 1,049 to 371. They stay packed: that
saves 11% of the bytes, and the disk is their limit.

## The cluster

400 processors, single runs of 12 to 15 s after 18 to 36 s of warm-up, on different virtual machines
whose hosts stole 0.4 to 1.7 cores. Other changes lie between the columns, and the scoring window grew
from 48 to 153 MB. Cores are from the first 3 or 4 s after the warm-up, before any fault.

| | Before | After |
| --- | --- | --- |
| 1.5 million/s: cores of the sources' workers | 1.9 | 1.2 |
| The sources' API threads | 0.9 | 0.6 |
| The processors' event loops | 4.7 | 4.9 |
| The processors' compilers and collectors | 1.3 | 1.4 |
| Nodes' CPU seconds per million events, no fault | not measured | 10.3 |
| 4 million/s offered, label share 1, 80 killed: delivered | 1.7 million | 1.3 million |
| 6 million/s offered, label share 0.02, 80 killed | overloaded | overloaded; the backlog drained at 2.6 million/s |

**The wrong guess** was that a processor's 3.1 us per event were mostly its kernels. Halving them
changed nothing here. A processor gets about five runs a second, so it was still compiling when these
runs ended; interpreted code and cold caches are the suspects, and neither is confirmed. In a profile of
40 warm processors, the kernels were 61%.

## Tried and dropped

| Option | Result |
| --- | --- |
| C2 for eight leaf loops where processors share cores, without C1's profiles | With C1's profiles, 770 against 1,280 ns on one thread. But 7.9 against 9.3 CPU seconds for ten processors each of one cluster, and 4.6 against 4.9 per million with 400. A start costs 0.4 s more compilation |
| Float comparisons and `UseVectorCmov`, so that C2 vectorizes the scalar kernels | 529 against 597 ns, inside the noise |
| Netty's pooled allocator in processors, because the adaptive one allocated large buffers anew | 9.2 against 9.3 CPU seconds |
| G1 with huge pages in sources and sinks | 2.79 against 2.84 per million in the sources |

Not tried: one wake-up per run, by sending models with the pieces; fewer active groups, by charging a
group for packed bytes; a slower rotation of groups; a warm-up of the processors' socket path.

## On a machine without steal

400 processors, no fault, single runs of 8 s at rising rates on one cluster. A cell has the p99.9 in ms
and the nodes' CPU seconds per million events.

| Build, data | 1.5 million/s | 3 million/s | 4.5 million/s |
| --- | --- | --- | --- |
| e0dfd5c, `gaussian` | 49; 9.7 | 117; 6.3 | |
| Packed, `gaussian` | 66; 8.7 | 177; 7.3 | |
| Packed, `freight` | 55; 7.0 | 66; 5.6 | 1,064; 5.1 |
| The same, with a group charged 20 ns per byte instead of 62, and groups that advance every 2 s | 54; 7.0 | 65; 5.3 | 128; 4.8 |

The last row is one run of two changes together, and is not adopted yet. Most of the added cost of `gaussian`
rows is in the processors: 2.9 against 2.0 CPU seconds.
