# From the first cluster to the disk's limit

> Superseded, wholly or in part, by [one-machine.md](one-machine.md).

Unless a line says otherwise: one 32-vCPU AMD EPYC virtual machine, ext4 on one virtual disk, every
node a process, 8+2, 40 features, label share 0.02. The machine's neighbours changed its disk
throughput by a factor of two within minutes, and most steps below are single runs on it, several
beside other work. They show directions; docs/benchmarks.md has the repeated figures.

## Rooflines

An event is 344 bytes. Per million events a second:

| Stage | Demand | Limit here | Million events/s |
| --- | --- | --- | --- |
| Disk, two synced copies | 688 MB/s | 1.2 to 3.1 GB/s from 4 KiB pages, 3.3 to 4.7 from huge pages, at different times | 4.8 to 6.8 |
| Loopback: input, copy, pieces, replies | 1.3 GB/s (1.6 at label share 1) | 0.75 CPU s per GB, both ends | 1.0 to 1.2 cores each |
| Encoding | 57 ns an event | parallel | 17 per core |
| Processors, C1 code | 185 ns a data row, 426 a parity row | parallel | 3.4 per core |
| Decoding and sigmoid | 29 ns an event | parallel | 34 per core |
| Update chain, label share 1 | 13 us a micro-batch | one core | 38 |
| System calls and wake-ups | per message, not per event | 100 to 500 us of CPU each | see below |
| Across cloud VMs | a source sends 860 bytes and receives 690 per own event | 630 MiB/s out of a node, 100 to 380 between two | 0.3 to 0.45 per source |

The disk is the roofline on one machine, and the network across VMs. Arithmetic is under one core per
million events.

## Where the time went at first

40 processors, 1.5 million events/s, a quiet machine, the first 8 s after a 10 s warm-up, in CPU
seconds per million events: processors 5.3, sources 3.7, controllers 2.6, load generator 1.6, sinks
1.2. That is 14.4, or 22 cores, where the table above explains about 2.

The wrong guess was that copies would be the rest. No copy was above 5% of a source's profile. The
rest was fixed cost: the JIT, in every one of hundreds of JVMs, and wake-ups. A processor that sleeps
for 50 ms among 400 others wakes with cold caches and TLB, and spent 500 us per message, whatever its
size. The three controllers spent 7 ms per proposal.

## Changes

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Fixed, pre-touched heaps. ZGC's heap is shared memory with 4 KiB pages, and first touch ran at 1.5 GB/s | p99.9 9,626, 629 and 173 ms | 124, 143 and 134 ms | 1.5 million/s, 40 processors, alternating, quiet machine |
| Hedge a copy on silence, not on lateness (journal/hedging.md), together with the next row | 400,000/s, 61% of copies sent twice | 570,000/s, 7% | 28 VMs, saturated, one run each |
| One proposal per 5 ms, a second disk write only for 1 MiB or more, runs of 3 MiB, 4 workers | | | not measured apart from the row above |
| Processors that share cores use C1 only | compilers 4.8 cores | 0.2 cores | 400 processors, busy machine, one run each |
| One proposal per 10 ms (8 was kept), runs of 6 MiB, 4 I/O threads | 13.2 CPU s per million at 1 million/s | 7.9 at 2.5 million/s | 400 processors; the rates differ, so this shows that the cost is fixed, not the change's own gain |
| Huge pages for processors | 1.85 CPU s per million | 1.61 and 1.72 | 100 processors, 2 million/s |
| 64 concurrent reads, not 8 | 0.5 million/s under overload | about 2.0 | 3 million/s offered, label share 1, 400 and then 100 processors |

The last row was a congestion collapse. Once scoring fell behind the payload cache, each micro-batch
was read from a disk that serves requests in order. 8 reads of 172 KB queued behind 16 MB of writes,
so replay got a tenth of the disk while input kept the rest, and the backlog could only grow.

## Tried and dropped

| Option | Result |
| --- | --- |
| Shenandoah with huge pages for sources, sinks and controllers | 7.63 against 7.97 CPU s per million, inside the noise, and not every JDK has it |
| `glibc.malloc.hugetlb=1`, for direct buffers | 7.76 against 7.63 |
| Measuring on the machine while it built and tested | Useless: the same build gave 0.3 and 2.5 million/s |

## From 2 to 3 million

At 2 million events/s the cluster had a p99.9 of 46 ms on tmpfs and 144 to 313 ms on the disk. All
rows are 400 processors on an otherwise idle machine.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Huge pages under direct I/O (journal/record-log.md) | 3 million/s offered: about 2.0 to 2.3 delivered | all delivered, p50 19 ms | one run each here; docs/benchmarks.md alternates the releases |
| The load generator makes its first native call before the load | p99.9 201, 188 and 197 ms; the maximum always at the fault | no rise at the fault; output gap 15 ms | 3 million/s, pause |
| Processors that share cores map their class archive at a fixed address | output gap at the kill of 80 processors 51, 70 and 71 ms | 37, 18 and 24 ms | 1.5 million/s, three kills on each of two clusters |
| Few active groups (journal/fleet.md) | 1.4 to 1.5 CPU s per million in the processors | about the same | 3 million/s; its gain is across machines |

**A stall that was the benchmark's.** Latency rose to 200 ms at each pause of 80 processors, and the
guesses were full socket buffers and new log segments. But disk writes halved first, so the delay was
upstream of the sources, and it recurred on a warm cluster. The fault driver's first signal loaded
`ConfinedSession`, a second subclass of the JDK's memory session, which deoptimized 68 compiled
buffer and vector methods in the load generator.

**A stall that was the kernel's.** Killing 80 processors kept up to 19 cores in the kernel for 100 ms,
nearly all of it on the page allocator's lock, with interrupts off. Each freed 8,400 small pages,
5,200 of them a private, relocated copy of its class archive. The fixed address had been rejected
earlier, for the loss of address randomization, so it applies only where processors share cores.

| Also tried | Result |
| --- | --- |
| `SCHED_BATCH` for processors, so that a woken one cannot preempt the sender | p99.9 46 and 40 ms against 96 and 49, at 4.5 million/s on tmpfs. Too near the noise to pay for a native call |
| 3 million/s within 5 s of a cold start | Latency reached 2 to 5 s and recovered after 18 s or more. The JIT took 7 cores in sources and sinks, and 2 in processors. Not fixed; the benchmark's warm-up grows with the rate |

## What limits it now

On the disk, the disk: at 4 million events/s it took 2.4 to 2.6 GB/s of the 2.75 needed, in writes of
about 500 KB beside busy cores. On tmpfs, the cores: 5 million events/s use 26 of 32, in CPU seconds
per million 1.7 for sources, 1.5 for processors, 1.2 for the load generator, 0.45 for controllers and
0.4 for sinks. In a source, 45% is system calls and 18% copies. In a processor, 40% is the products,
in C1 code, and no other item is above 10%.

Not tried: sending model versions through the holder under lookahead, which would halve the
processors' wake-ups for one more round trip.
