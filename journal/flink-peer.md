# A fair Kafka plus Flink peer

A comparison is worth only as much as the tuning of the other side. The first harness had been tuned
on tmpfs alone, where it held 2.0 M events/s with p99.9 below 200 ms; on disk it missed that bound at
1.0 M/s. It also ran another model on 31 repeated batches, and five of its eight SIGSTOP runs failed
verification. The current figures are in `bench/peers/flink/README.md`.

## Failed verification after SIGSTOP

- **A resumed TaskManager can exit.** It did after 5 of 9 pauses. `run.sh` now restarts it.
- **`POOLING` transaction names lose results.** Reproduced on the third pause of a run at 20,000
  events/s on a busy machine: 1,500 results were still missing after 80 s, which is longer than the
  60 s transaction timeout. The new attempt logged `InvalidTxnStateException` for its commit of
  `results-0-0` within 80 ms of the old TaskManager's first log line after SIGCONT. The connector
  treats that as a known failure and continues. The likely mechanism: both attempts use the same few
  transactional ids, so the resumed writer fences a precommitted transaction of its successor.
  With the default, `INCREMENTING`, all 15 faults of the measured runs lost nothing. `POOLING` was no
  faster (p99.9 167 against 169 ms at 3.0 M/s), so it is not used.

## Freight rows and compression

Once ecstream packed its rows, a peer that sent uncompressed Gaussian rows from a generator of its own was no
longer comparable. It now reads the pool of `ecstream bench`. Kafka's own codecs on records of 500
`freight` events, 336 bytes each, on one thread of a busy machine:

| Codec | As rows: bytes, ns to compress, ns to decompress per event | As columns |
| --- | --- | --- |
| lz4 | 179, 984, 194 | 156, 363, 114 |
| snappy | 182, 712, 745 | 152, 324, 408 |
| zstd -5 | 187, 1,069, 422 | 163, 704, 253 |
| zstd -1 | 151, 1,025, 358 | 130, 826, 286 |
| zstd 1 | 149, 1,460, 521 | 138, 1,144, 415 |
| zstd 3 | 134, 2,647, 663 | 118, 1,852, 552 |

So records now hold columns. Then, synced, at label share 0.02, on an idle 32-vCPU VM, in single windows of 3 s.
Unless stated: lz4, 8 partitions, 1 request in flight, linger 2 ms, checkpoints every 25 ms, 1 GiB segments.

| Setting | p99.9 in ms at M/s |
| --- | --- |
| lz4 (chosen) | 141 at 3.0; 212 at 3.5 |
| snappy | 198 at 3.0 |
| zstd 3 | 297 at 3.0, with the producer threads 99% busy |
| none | 912 at 3.0, of which 2.5 delivered |
| 16 partitions: lz4, zstd -1, zstd 3 | 160, 174, 868 at 3.0, with producers at most 59% busy; 2.7 delivered of 4.0 |
| 4 partitions and sources: 1 in flight; 5 in flight with linger 5 ms | 444; 389 at 3.0 |
| Linger 0 | 227 at 3.5 |
| Checkpoints every 60 ms | 184 at 3.0; 4.0 delivered of 5.0, the highest rate seen |
| The same: linger 2 ms, then 20 ms (chosen) | 148, 126 at 1.5, with 5.0 and 3.7 CPU seconds per million events |
| 128 MiB segments, 4 GiB retained | 140 at 1.5; 309 at 3.0 |

With linger 20 ms and windows of 4 s, on another VM:

| Segments, retained | 1.5 | 2.0 | 2.5 | 3.0 | 3.5 M/s |
| --- | --- | --- | --- | --- | --- |
| 8 MiB, 1 GiB | 178 | 180 | 730 | overloaded | overloaded |
| 32 MiB, 2 GiB (chosen) | 137 | 212 | 235 | 290 | 784 |
| 512 MiB, 2 GiB | 120 | 507 | 276 | 1,606 | 2,202 |

All five runs with 1 GiB segments had steps at 1.1 to 1.8 M/s, with acknowledgements delayed by seconds, the
earliest after about 40 million events. That spoiled the trials of a 1 MiB `batch.size`, of linger 10 ms, and of
5 requests in flight and zstd -1 on 8 partitions, so those remain unmeasured. The cause is still unknown, and may be
the virtual disk. Since it may not be Kafka's fault, `compare.sh` reports the burst beside the bounded log.

## Tuning on Gaussian rows, for 0.2.0

One run each, label share 1.0, 5 or 6 s windows, an idle 32-vCPU VM. Runs of one configuration differ
by a factor of two or more, and most rows change several settings, so only large effects count.
P is the partition count, and F the number of produce requests in flight.

| Storage | Settings | p99.9 in ms at M/s |
| --- | --- | --- |
| tmpfs | P4 F5, first run on a fresh VM | 2,953 at 1.5 |
| tmpfs | P8 F1, memory touched beforehand | 169 at 3.0; 1,811 at 4.0 |
| tmpfs | the same with ZGC | 296 at 3.0 |
| tmpfs | P16, 8 sources, 128 MiB segments | 173 at 3.0; 851 at 4.0 |
| tmpfs | P8, 8 sources, pipelined sink, linger 2 ms (chosen) | 206 at 3.5; 1,981 at 4.5 |
| no fsync | P4 F5, 32 MiB segments | 150 at 1.5; 173 at 2.5 |
| no fsync | the same with checkpoints on the disk | 160 at 1.5; 377 at 2.5 |
| no fsync | P4 F5, 1 GiB segments, memory untouched | 1,011 at 1.5 |
| no fsync | P8 F1, 32 MiB segments (chosen) | 128 at 2.5; 263 at 3.5 |
| no fsync | P8 F1, 1 GiB segments, no deletion | 128 at 2.5; 230 at 3.5 |
| no fsync | P16 F1, 128 MiB segments | 97 at 2.5; 590 at 3.5 |
| synced | P4 F5, 32 MiB segments | 192 at 0.75; 340 at 1.5 |
| synced | P4 F1, 1 GiB segments | 119 at 0.75; 944 at 1.5 |
| synced | P8 F1, 1 GiB segments, no deletion (chosen) | 112 at 1.5; 155 at 2.0; 4,045 at 2.5 |
| synced | P8 F1, 32 MiB segments | 447 at 2.0 |
| synced | P16 F1, 1 GiB segments | 138 at 1.5; 9,167 at 2.0 |

Without fsync, 32 MiB segments were chosen although 1 GiB was level: they roll and are deleted within
a short run, as they must be in a long one.

## Wrong guesses

- tmpfs looked slower than the disk. It was the first run on a fresh VM, and the effect went away
  once the memory had been written and freed before the runs.
- The sink's single request in flight looked like the limit at 3.3 M/s. Pipelining it moved the
  delivered rate only to about 3.5 M/s. The trainer thread was then 71 to 83% busy, although its
  arithmetic alone takes 70 ns an event.
- Short synced runs suggested 2.0 M/s with 1 GiB segments. In longer runs, the delivered rate fell
  to between 0.7 and 1.2 M/s for seconds at a time. 32 MiB segments with 2 GiB of retention avoided
  that, at a p99.9 of 188 to 432 ms at 1.5 M/s. The cause was not found, and a setting between the
  two may beat both.

## Results on Gaussian rows, for 0.2.0

Records held uncompressed rows, and synced runs used 1 GiB segments unless stated.
A cell lists three runs in order. M/s is million events per second. Each run has a 12 s warm-up, and
each rate is measured for 6 s (8 s with 1 GiB segments), so these are not sustained figures.

### Highest rate with p99.9 at most 200 ms

| Storage | In all three runs | In the median run | In the best run |
| --- | --- | --- | --- |
| ext4, `flush.messages=1`, which matches ecstream's acknowledgement | 1.0 M/s | 1.0 M/s (1.5 at label share 1.0) | 2.0 M/s |
| ext4, no fsync: not safe against power loss | 1.5 M/s at label share 1.0 | 1.5 M/s | 2.5 M/s |
| tmpfs: not durable | 1.5 M/s | 2.5 M/s | 3.0 M/s |

The last two rows were not measured at 2.0 M/s, so their 1.5 M/s is a lower bound. Without fsync,
single 5 s tuning runs delivered 3.5 M/s with a p99.9 of 206 to 263 ms. The highest rate delivered
at any latency was 3.6 M/s.

### Latency

| Storage | M/s | Label share | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| ext4, synced | 1.0 | 0.02 | 70, 81, 70 | 121, 137\*, 119 |
| | 1.0 | 1.0 | 50, 50, 71 | 104, 88, 129 |
| | 1.5 | 0.02 | 5,853, 5,763, 1,629 | 11,141, 8,233\*, 6,373 |
| | 1.5 | 1.0 | 75, 50, 5,046 | 141, 81, 6,001 |
| | 1.75 | 0.02 | 9,339, 147, 4,534 | 10,035, 756\*, 5,104 |
| | 1.75 | 1.0 | 8,106, 5,399, 150 | 12,583, 14,279, 884 |
| | 2.0 | 0.02 | 240, none, 242 | 436, none\*, 7,500 |
| | 2.0 | 1.0 | 273, 65, 3,910 | 517, 130, 15,598 |
| ext4, synced, `SEGMENT_MIB=32 RETENTION_MIB=2048` | 1.0 | 1.0 | 47, 79, 93 | 167, 212, 249 |
| | 1.25 | 0.02 | 47, 125, 152 | 187, 318, 339 |
| | 1.5 | 0.02 | 56, 187, 176 | 188, 308, 306 |
| | 1.5 | 1.0 | 56, 209, 221 | 210, 353, 432 |
| | 1.75 | 1.0 | 77, 810, 930 | 214, 1,269, 1,753 |
| ext4, no fsync | 1.5 | 0.02 | 47, 63, 42 | 131, 275, 83 |
| | 1.5 | 1.0 | 41, 52, 38 | 149, 105, 82 |
| | 2.5 | 1.0 | 77, 193, 87 | 171, 504, 414 |
| | 3.0 | 0.02 | 222, 103, 92 | 678, 403, 309 |
| | 3.0 | 1.0 | 1,135, 761, 112 | 1,966, 1,169, 351 |
| | 3.5 | 0.02 | 3,035, 2,355, 880 | 6,156, 3,668, 1,821 |
| tmpfs | 1.5 | 0.02 | 51, 39, 37 | 97, 72, 73 |
| | 1.5 | 1.0 | 44, 36, 36 | 87, 65, 65 |
| | 2.5 | 1.0 | 118, 68, 61 | 206, 150, 116 |
| | 3.0 | 0.02 | 312, 72, 72 | 623, 223, 203 |
| | 3.0 | 1.0 | 447, 74, 66 | 833, 155, 122 |
| | 3.5 | 0.02 | 1,205, 331, 352 | 1,893, 599, 825 |

\* This run reached an 85 s limit before its verification ended. In every other run of these tables,
each event had exactly one correct result.

The first runs without fsync and on tmpfs lost CPU time to the host (54 s and 16 s of vCPU wait,
against at most 2.1 s in the others). With 1 GiB segments, every synced run had intervals in which
only 0.7 to 1.2 M/s were delivered. The cause is not established and may be the virtual disk rather
than Kafka; with 32 MiB segments they did not occur, so quote that row for latency at 1.5 M/s.

### Cost

CPU time covers the brokers, the controller, the JobManager and the TaskManagers. The load generator
and verifier add 0.7 to 1.4 s per million events. Ranges cover three runs at both label shares.

| Storage | M/s | CPU seconds per million events | Loopback bytes per event | File bytes per event |
| --- | --- | --- | --- | --- |
| ext4, synced, 32 MiB segments | 1.5 | 3.6 to 4.1 | 1,085 | 723 to 728 |
| ext4, no fsync | 1.5 | 6.4 to 7.4 | 1,087 | 720 |
| ext4, no fsync | 3.0 | 3.7 to 4.5 | 1,083 to 1,112 | 720 |
| tmpfs | 1.5 | 6.4 to 7.5 | 1,087 | |
| tmpfs | 3.0 | 3.8 to 4.5 | 1,085 | |
