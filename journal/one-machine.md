# The new event path on one machine

32-vCPU AMD EPYC virtual machines with ext4, a new one for each table; 8+2, `freight`, label share 0.02. CPU is the nodes' seconds per million events.
Unless three figures stand in a cell, each is one run of 4 to 6 s, and differences under 10% are noise.

## Against 0.3.0

400 processors, the same load generator, three alternating runs on new clusters. The warm-up was 15 s.

| | 0.3.0 | 238637f, which still has a driving sink |
| --- | --- | --- |
| Median at 1.5 million/s, ms | 29.3, 29.3, 30.0 | 19.4, 17.6, 17.0 |
| CPU | 5.13, 4.86, 4.96 | 5.65, 5.04, 4.86 |
| Median at 4.5 million/s, ms | 45.6, 43.8, 41.7 | 30.3, 28.9, 28.2 |
| CPU | 3.36, 3.16, 3.13 | 2.85, 2.67, 2.58 |
| Recovery from a pause of 2.5 s, s | 9.0, 9.3, 7.8 | 5.8, 4.9, 4.5 |
| CPU during the recovery | 4.05, 4.09, 3.88 | 3.47, 3.50, 3.33 |

238637f also delivered 8 million/s for 8 s, with a p99.9 of 102 ms. No later commit did, on other machines.

## Each change

80 processors, without ahead-of-time caches. The median in ms, and the CPU:

| Commit | 4.5 million/s | 1.5 million/s |
| --- | --- | --- |
| Before 2a783fb | 47; 3.10 | 34; 4.23 |
| 2a783fb, the producer | 41; 3.12 | 29; 4.05 |
| a933a9a, runs and credits | 34; 3.28 | 20; 5.21 |
| 238637f, Raft's transport and vectorizable decoding | 27.5; 2.58 | 17; 4.11 |
| a4f6ec8, unpacking with vectors | 26.6; 2.51 | 17.5; 4.13 |
| No driving sink | 25.7; 2.61 | 17; 4.81 |

## The run interval

| Interval of each of two sources, 120 warm processors | 4.5 million/s | 1.5 million/s |
| --- | --- | --- |
| 5 ms | 30 (2 cores of steal); 3.01 | 15; 5.39 |
| 8 ms | 28; 2.81 | 18; 4.68 |
| 12 ms | 35; 2.35 | 21; 3.72 |

So low rates want a long interval and high rates a short one. A run now closes after 10 ms, or when 1.5 MiB have arrived. Arrived bytes count, not queued
ones, because a throttled queue is always long. The size rule was not measured alone.

**Wrong guess:** that 12 ms would bring a new cluster of 400 processors to a CPU of 4.0. Over 45 s it gave 4.53 and a median of 20 ms, against 4.58 and 17.5 ms
with 10 ms on another machine. Four simulations of saturated links failed in that build, and passed with 10 ms four commits later.

## What limits the rate

Output saturates at 6 to 7.5 million/s with 8 cores idle. With 9.5 million/s offered to 160 processors, at 8249bd5:

| Setting | Million/s | Store + commit, ms |
| --- | --- | --- |
| Default | 6.7 | 66 |
| Runs do not grow while the update chain is behind | 6.9 | 71 |
| Credit for 200 ms, not 80 | 7.1 | 84 |
| 12 MiB uncommitted, not 32 | 7.4 | 39 |
| 8 workers, a window of 2,048 micro-batches, and runs do not grow | 6.1 | 72 |

**Wrong guess:** an oscillation of the credits. The two stages take 16 ms at 6 million/s, and at saturation their time follows the uncommitted bytes.
**A second wrong guess:** that Raft's sync queues behind a burst of payload writes on the shared disk. Commit 7c93a3c, 160 processors, three alternating runs each:

| Controllers' data | Output with 10 million/s offered | `store`, ms | `commit`, ms | Recovery at 4.5 million/s, s | Median before that pause, ms |
| --- | --- | --- | --- | --- | --- |
| On the shared disk | 6.96, 6.80, 6.85 | 34, 34, 35 | 31, 30, 32 | 5.5, 4.3, 4.5 | 34, 27, 30 |
| On tmpfs | 6.81, 6.94, 6.87 | 37, 38, 37 | 27, 29, 28 | 4.2, 4.0, 4.1 | 29, 26, 26 |

The first run had a steal of 1.2. `commit` stays near 28 ms with no disk under it, so that time is spent elsewhere, perhaps waiting for the source's earlier runs to be stored.
That points to the sources' own writes and copies. The same limit leaves little surplus for a recovery.

G1 for sources, sinks and controllers with the controllers' optimizing compiler, and half the I/O threads, gained nothing.
Checksums and copies are 20 to 27% of a source's samples. CRC-32C ran at 35 GB/s on cached bytes and at 7 on others, so the cost is the first touch, not the number of passes.
At 1.5 million/s, about 3.7 of the nodes' 6.5 cores do not depend on the rate.
