# CPU time of the sources and the load generator

## Problem

At 4f7202e, on a saturated 32-vCPU machine (16 Zen 3 cores), the two sources took 2.3 CPU seconds per
million `freight` events and the load generator 1.05. Six million events/s needs about half of each.
**The targets of 1.0 and 0.5 are missed: the sources gained 21% and the load generator 19%.**

Figures are from a Zen 5 virtual machine with ext4 that other work kept at a load average of 40 to 130,
where the same loop took between one and two times its best. 8+2, label share 0.02.

## Rooflines

Estimates from instruction counts, at 3 GHz and 10 GB/s for a copy.

| Stage | Work per event | ns | Per message |
| --- | --- | --- | --- |
| Producer | 320 bytes from memory, 40 decimal tests and codes, one hash | 110 | |
| Producer and subscriber, I/O | 2 copies of 83 bytes, 3 of 19, unpacked ids and streams | 35 | one write per bundle |
| Checker | 320 bytes from memory, 40 products, one `exp` | 40 | |
| Source, API | 5 copies of 83 bytes: socket, HTTP/2 frames, message, field, payload. Ids, streams and labels unpacked | 60 | one task per bundle |
| Both holders | 6 copies: frame, socket, socket, frame, and a disk buffer each. 7 CRCs | 70 | a write and a sync each per group |
| Holder, pieces | 76 bytes shifted; 40 codes read, standardized and combined; 14 limbs written | 120 | |
| Holder, sending | 2 copies and a CRC of 137 bytes | 35 | 11 messages per run |

That is about 0.3 CPU seconds per million for the sources and 0.2 for the load generator. A wake-up
with its system calls took 50 to 100 us here, as much as the roofline of 200 events.

## The cluster

10 processors, 1.2 million events/s on 12 shared cores, warm nodes, three alternating runs of 4f7202e and
of the code of e0fd45d. Changes to other roles lie between them. CPU seconds per million events:

| | Before | After |
| --- | --- | --- |
| Sources | 1.99 (overloaded), 2.16, 2.28 | 1.74, 1.70, 1.64 |
| In the last run: transport | 0.59 | 0.52 |
| Workers | 0.58 | 0.38 |
| Role threads | 0.37 | 0.30 |
| Disk threads | 0.32 | 0.18 |
| API threads | 0.29 | 0.23 |
| Context switches per source and second | 11,200 | 5,900 |
| Load generator | 1.26, 1.22, 1.13 | 0.97, 0.99, 0.98 |

Much of the rest does not grow with the rate. A source still exchanged 950 TCP segments a second with
the controllers, and wrote 11 messages per run.

## Batching

| Change | Gain, CPU seconds per million | Method |
| --- | --- | --- |
| A busy producer waits 4 ms and bundles its requests; the responses come bundled | Client I/O 0.36 to 0.28, API 0.29 to 0.23 | The runs above; the API figure includes cheaper validation and reads of 256 KiB |
| A loaded source starts its records in groups: 8 ms instead of 4 | 0.23 | One run each, at equal worker time. No grouping was not timed apart |
| The appends of one task share a write; before, the first went alone | 0.016 | The two sources of one cluster, one run |
| Bulk connections rotate per 256 KiB instead of per message, and the larger reads | 0.04 | The same |

Requests that wait for a group also fill their micro-batch: 100,000 events/s made 280 micro-batches a
second, against 710 at e0dfd5c. The cost is latency under load: there the median was 24 ms against 16.
Waiting ends after a group of less than a micro-batch, so an idle source adds nothing.

## Kernels

Nanoseconds of thread CPU time per event. The builds ran in one JVM, in alternating passes over 256
micro-batches, except in the rows marked "apart", which ran at the same time in separate JVMs.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Data pieces are bit copies of the record's codes, with its base and width; 2.9 more bytes an event (apart) | split | 200 | 51 |
| The same, `gaussian` (apart) | split | 309 | 74 |
| Decoders and CRCs read a `ByteString` in place: both copied a read-only buffer. `gaussian` (apart) | validation | 153 | 81 |
| ASCII text needs no check per row | client's validation | 38 to 63 | 31 to 44 |
| Branch-free loops in the encoder, with casts to long; validation included | packing, AVX-512 | 266 | 159 |
| The same | packing, AVX2 | 376 | 372 |
| The same loops without casts | packing, AVX2 | 381 | 276 |
| Dictionaries by vector comparison instead of a hash table | parity, AVX-512 | 307 | 275 |
| Limbs are split and combined in one pass | parity, AVX-512 | 165 | 156 |
| Limbs and dictionary sums in float64; a separate division loop | parity, AVX2 | 387 | 309 |
| The same | parity, AVX-512 | 250 | 234 |
| A record of five requests is packed once, not per piece (apart) | split and parity | 958 | 570 |
| The same, and a histogram of exponents instead of a sort: random bit patterns (apart) | split and parity | 3,540 | 1,770 |

**The wrong guess** was that a gain on one processor holds on another. Without AVX-512 the JIT emulates
multiplications and minima of longs, and does not vectorize their casts, so the first encoder gained
nothing there. Time kernels with `-XX:UseAVX=2` too.

## Other rows, against the unpacked path

The second build has all changes above, and cheaper controllers.

| CPU seconds per million | e0dfd5c | Now |
| --- | --- | --- |
| `gaussian`, 1 million/s, alternating: all nodes | 7.43, 7.49, 7.75 | 7.44, 7.06, 6.85 |
| Sources | 2.77, 2.73, 2.85 | 2.72, 2.84, 2.64 |
| Load generator, which now packs | 0.89, 0.92, 0.98 | 1.23, 1.27, 1.25 |
| Random bit patterns, 100,000/s, one run: API threads | 1.3 | 2.1 |
| Workers | 1.9 | 2.7 |
| Sources | 17.2 | 13.0 |
| Processors | 13.9 | 16.9 |
| Sinks | 8.7 | 7.8 |

With requests of 10 events at 400,000 events/s, the sources took 8 CPU seconds per million.

## Serial work

| Thread | ns per event of the cluster |
| --- | --- |
| Checker, label shares 0.02 and 1.0 | 47 and 55 alone; 70 to 110 beside the cluster. It stays on one thread |
| A source's role thread | 120 to 150 at 1.2 to 1.4 million/s, wake-ups and polls included; not measured at a higher rate |
| The update chain under `handoff` | 30 on rows in the cache; about 85 in the cluster, of which 40% fetch the rows from memory |

The chain is therefore the first serial limit near 10 million events/s at label share 1.0. Not tried:
preparing its row blocks and their magnitudes on the workers.

## Tried and dropped

| Option | Result |
| --- | --- |
| G1 with huge pages in a source | 5% less CPU time outside the compilers, with pauses of 9 to 29 ms |
| `MADV_COLLAPSE` on ZGC's heap | 3% less, and it took 12 s |
| `-XX:-AOTReplayTraining` in a source | 1.44 against 1.46 |
| Two transport threads instead of four | 3% less, but half the capacity for TLS or small packets |
| Heartbeat timers in phase, and polls every 3 ms | 3% less together |
| Reading codes with the Vector API | 20 of 240 ns, for a second decoder outside `packing` |
| Reading two codes per load; a branch-free table lookup; no division when encoding integers | Inside the noise |
| Transposing four or eight columns per pass, or from a copy | At most 6% of packing |
| Under `handoff`, parity from the rows that were standardized for training | 40 to 50 ns, but only while they are in the cache, so training would wait for parity |

The CRC of a cached payload at dispatch stays on the role thread: it was 0.5% of a source's profile.
