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

## Tuning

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
