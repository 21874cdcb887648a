# The new event path on one machine

> Superseded, wholly or in part, by [cheap-messages.md](cheap-messages.md).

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

## What limits the rate: first guesses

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

## What limits the rate: the cores

With 11 million events/s offered, no thread was more than 60% busy, and each waited for a core about as long as it ran. The median number of runnable
threads was 46 to 55 while 6 to 8 of the 32 cores were idle. So the idle cores are those that the kernel's scheduler does not fill, and the rate is about
25 cores divided by the CPU time per event, the load generator's 0.5 included. No regression after 238637f was found, but none was bisected: one build saturates at 6.4 to 7.6 million/s with the host's steal.

**Wrong guess:** a single thread or the disk in the sources. One run each, with 100 or 160 processors, on two machines:

| Variant | Million/s | `store`, `commit`, `train` in ms |
| --- | --- | --- |
| 2c4b863 | 7.2, 7.5 | 32, 30, 24 |
| All data on tmpfs | 7.1 | 23, 28, 24 |
| G1 with huge pages in sources and sinks | 5.9 | 38, 26, 27 |
| Second machine: a full run closes although the update chain is behind | 8.0 | 28, 32, 20 |
| And at least 3.7 ms between a source's runs | 8.0 | 14, 23, 12 |
| And no copies on sinks, and credit for 200 ms | 7.5 | 14, 21, 9 |
| No such gap or copies; credit for 200 ms, taken over 100 ms | 8.3 | 49, 39, 20 |

Pacing shortens the stages and adds no rate. A fixed gap would also cap a source, so it was not kept.

## Less CPU time per event

| Change | Alone |
| --- | --- |
| A full run closes while the update chain is behind; one size both closes and bounds a run | Under load the chain always waited, so runs left in bursts every 24 ms. 8.0 against 7.2 to 7.5 million/s, but on different machines |
| Processors: C2 also for protobuf, Netty and the server's classes, after 1,000 calls | The event loop takes 1.75 instead of 2.42 s per 20 s, in one cluster. C2 takes 1 s more in the first 25 s of load, and nothing more at the start |
| Processors: no unpooled direct buffer per read | 4%, measured with Netty's pooled allocator; the figure above includes it |
| Sources and sinks: `FreqInlineSize=70`, C2 after 1,500 calls | C2 took 13.6 instead of 22.0 s in a source, and 12.5 instead of 16.9 in a sink, beside unchanged ones. The other threads took the same |
| A cached payload is not verified again | Not measured alone. Half of the bytes that a role thread checksummed |
| 8 concurrent payload writes instead of 4 | `gaussian`: 3.5 against 3.4 million/s, which is noise |
| The stream dictionary overlaps its cache misses; names are copied by words | The dictionary had raised the sinks from 0.47 to 0.69 at 4 million/s; now 0.55 to 0.60. Different machines |
| Idle processors are pinged every 800 ms and poll every 5 s | Not measured alone. 160 idle processors had taken 0.26 cores |

A processor's message cost about 490 us plus 24 us per piece, and only 100 of the 490 were the kernel's. At 100 messages a second its methods stayed in
profiling code for 50 s. The earlier finding that C2 for everything costs more than it saves came from those late compilations.

| Tried and dropped | Result |
| --- | --- |
| C2 for every class in processors | 5% less than the list above, and 0.4 to 0.7 s more per start |
| Generational Shenandoah with huge pages | Sources 1.10 against 1.11, sinks 0.65 against 0.47 |
| Huge pages for `malloc`, without the caches' profiles | No difference |
| `gaussian`: 64 MiB uncommitted, and fewer copies on sinks | 3.3 to 3.7 million/s, with `store` at 60 ms instead of 29 |

## Every run

156ede7f before its last rebase, in turn with 0.3.0; 400 processors.

| | Now | 0.3.0 |
| --- | --- | --- |
| 1.5 million/s: median, ms | 16.9, 18.1, 15.6 | 37.6, 29.7, 28.6 |
| CPU | 3.95, 4.40, 3.57 | 5.36, 4.92, 4.59 |
| 4 million/s, after 12 s at that rate: CPU | 2.64, 2.89, 2.62 | 3.69, 3.16, 3.02 |
| 4.5 million/s: median, ms | 28.2, 26.5, 26.0 | 69.5, 43.1, 40.0 |
| Label share 1, 1.5 million/s: median, ms | 18.9, 19.7, 19.2 | |
| Label share 1, 4.5 million/s: median, ms | 28.5, 29.5, 30.7 | |
| Recovery at 4.5 million/s, s | over 5.5, 4.7, 3.1 | refusals, 8.2, 6.6 |
| CPU meanwhile | +32, +30, +15% | +24, +25, +30% |
| Steal | 0.8, 0.1, 0.5 | 4.0, 0.1, 0 |
| Recovery at 6 million/s, s | over 11.5, 6.4, over 11.5 | |
| CPU meanwhile | +2, +1, +7% | |
| Steal | 2.3, 0.1, 1.4 | |
| Output with 60 million/s offered | 6.43, 7.61, 7.23 | |

The long runs and the comparison with Kafka plus Flink used e1c9107 with the new Raft core and the longer ping interval, on another machine.
Two earlier runs at 6 million/s missed 200 ms. With Ratis, 120 s had a p99.9 of 416 ms, from gaps of 127 and 180 ms while killed processors restarted.
70 s under a steal of 1.7 had 514 ms, with no gap above 41 ms, no safepoint or allocation stall above 25 ms and no sync above 50 ms: the cluster lacked capacity.

## What is left

- **CPU at 4 million/s is 2.6, not 2.4:** sources 1.0, processors 0.84, sinks 0.56, controllers 0.22. Checksums and copies are still a fifth of a source,
  the stream dictionary costs the sinks about 0.1, and the controllers have no C2.
- **A backlog is not cheaper.** Both holders read each run back, and runs of two sources alternate, so no dispatch grows. A cluster's first backlog drained
  at 7.6 million/s and +21%, and its second at 8.7 and +7%. The largest difference was in the sinks, 0.79 against 0.51; compilation is the likely cause, as in an earlier profile.
- **Recovery at 6 million/s** needs 7.5 million/s to end in 10 s. A steal of 1.4 cores takes that surplus.
- **`gaussian`** stops at 3.5 million/s, 64 and 70% of the roofline on two machines, with 10 cores idle. The disk then writes 2.1 GB/s at 3.4 ms per request, and a larger window only lengthens
  `store`, which points to the virtual disk; tmpfs was not tried. 80% would also need about 24 cores.
