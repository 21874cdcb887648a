# JVM options and the start of 400 processes

## Problem

400 processor JVMs share one 32-core machine with the sources and sinks. Whatever a JVM spends once
(class loading, compilation, heap) is spent 400 times, and 80 of them restart under load. The goal
for a processor is 128 MB resident.

All figures are from Temurin 25.0.3 on a 32-core VM that other work kept busy, at a load average of
8 for the start-up figures and of 90 to 220 for those under load. CPU time and memory are
comparable between variants; wall times and pauses under load are not representative.

## Start of one processor

Time until `/health` answers, then CPU time and resident size 1 s later. 400-processor file, 40
features, three runs each, before the message path had a warm-up.

| Options | Start, s | CPU, s | Resident, MB |
| --- | --- | --- | --- |
| The JVM's defaults (G1, 32 cores) | 0.94 to 1.04 | 3.31 to 3.55 | 166 |
| Serial, small heap, `ActiveProcessorCount=1`, 2 compiler threads | 0.78 to 0.95 | 1.69 to 1.98 | 84 to 87 |
| That, C1 only | 0.62 to 1.02 | 0.97 to 1.43 | 77 to 78 |
| That, with the ahead-of-time (AOT) cache instead (kept) | 0.41 to 0.46 | 1.12 to 1.38 | 85 to 87 |
| AOT cache, `ArchiveRelocationMode=0` | 0.41 to 0.43 | 1.18 to 1.37 | 86 to 87 |
| The same, `MALLOC_ARENA_MAX=1` | 0.45 to 0.47 | 1.25 to 1.38 | 84 to 87 |
| The same, C1 only instead | 0.41 | 0.71 to 0.82 | 77 to 78 |

- Not relocating the cache turns 10 MB from private into shared memory, but gives up address
  randomization. It is used only where processors share cores (journal/throughput.md).
- The cache is written by a real processor of the cluster, terminated after a second, so that no
  separate training program has to track the code. That takes about 5 s. The first threshold, 20
  processors, cost more wall time than it saved; it is now 100.
- Processors run without `jdk.incubator.vector`, because an incubator module disables the archived
  module graph.

## Reading the configuration

Every processor parses the whole 62 KB file of 407 nodes. In a cold JVM without the cache:

| Reader | Wall, ms | CPU of the process, s |
| --- | --- | --- |
| Jackson's YAML mapper into a `Map`, no validation | 528 to 580 | 1.26 to 1.37 |
| SnakeYAML's node tree, with validation (kept) | 327 to 422 | 0.88 to 1.11 |

The node tree also has the line numbers that errors need. A smaller file for processors was
considered, but with the cache a 17-node file started no faster (0.42 to 0.47 s), so the cost is
class loading and not the file's size.

## Under load

40 processors at 300,000 events/s, which is the load per processor of 400 at 3 million. Each variant
had 5 or 8 of the processors of one cluster, so all saw the same traffic.

**Compilers.** CPU seconds per processor in 15 s, starting a minute into the load:

| | Event loop | C2 | Whole run of 80 s |
| --- | --- | --- | --- |
| C1 and C2 | 0.54 | 1.01 | 6.33 |
| C1 only | 0.55 | 0 | 3.82 |
| C2 for `io.ecstream.core` only (kept) | 0.63 | 0.00 | 4.68 |
| That, with lower tier 4 thresholds | 0.56 | 0.00 | 4.59 |

After a minute C2 still took twice the CPU time of the work itself. C1 alone is the cheapest at 40
features, but its kernels are slower ([kernels.md](kernels.md)), which dominates for wide models.
See also [transport.md](transport.md).

**Heap.** The wrong guess: that a generous `-Xmx256m` costs nothing, because the serial collector
would collect the old generation before expanding it. In JDK 25 it expands first, up to the maximum.
With `-Xmn8m` the 0.8 MB survivor spaces overflowed, 1 MB was promoted per young collection, and
after a minute the heap held 54 MB with no full collection: 151 MB resident, and rising.

In three later runs the machine starved the cluster, so a backlog kept the 32 MB of waiting pieces
full. That is the worst case for memory. C1 only:

| Collector | Resident, MB | Full collections per processor | CPU, s per run |
| --- | --- | --- | --- |
| Serial, `-Xmx256m` | 313 | 2 | 3.11 |
| Serial, `-Xmx64m` | 131 | 32 | 3.66 |
| G1 with one thread and `GCTimeRatio=1`, `-Xmx256m` | 154 | 0 | 3.93 |
| G1 with one thread (other run; Serial took 2.98 s) | 235 | 0 | 3.60 |
| Parallel with one thread (that run) | 214, peak 320 | 2 | 3.22 |

39 MB stayed live, so 64 MiB leaves no room for a large piece, and a piece that exhausts the heap
would do so on every processor to which it is dispatched again. Kept: Serial, survivor spaces of 4 MB,
and the smallest maximum that is safe for the job, 99 MiB for 40 features and 8+2. To stay below
128 MB through a backlog as well, the bound on waiting pieces has to shrink; the maximum follows it.
Without a backlog, 10 processors at 75,000 events/s had 101 MB resident (at most 103) after a minute.

The maximum follows from the first job, although a job update can add features. We expected that to
exhaust the heap, and it did not: with the 77 MiB of a job of one feature, processors of 2+1 scored 15
labelled micro-batches of 4 MiB (1,048 and 16,384 features, exponents from -1000 to 1000), as did
those of 1+1 with 16,384 features. With a backlog it did, so the maximum no longer depends on the
features ([library-review.md](library-review.md#a-processors-memory)).

## The whole cluster

One run with 400 processors and the first options (`-Xmn8m -Xmx256m`, C2 for everything), at a load
average of 60 to 216: 65 s to start, including the cache; 91 MB resident per processor when idle (63
MB proportional); 12 s to restart 80; 4.7 s to stop.

## Process groups, not sessions

The usual way to detach a process is `setsid`. With Linux's autogroup scheduling, CPU time is divided
equally between sessions, so all threads of a source together would get the weight of one
processor. Nodes therefore get a process group each and stay in the launcher's session. This follows
from sched(7); the difference was not measured.
