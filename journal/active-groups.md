# Processors' CPU time: few groups, kept warm

## Problem

With 400 processors on one machine, the processors took 3.1 CPU seconds per million `freight` events, the
largest share of any role, against a roofline of 0.35 ([column-kernels.md](column-kernels.md)). Halving
their kernels had changed nothing.

A profile of 200 processors at 750,000 events/s explained that. The kernels were 27%. The interpreter was
12%, the C1 compiler 13%, and most of the rest was a long tail of methods below 0.5% each. The order of
the groups rotated every 250 ms, so every processor worked for a second and then rested for nine, and none
was ever warm. For the same reason C2 had never paid, and was off.

## The floor

Ten processors of one group, each with other JVM options, at 1 million events/s, so that all had the same
work on the same busy machine. CPU seconds of the event loop per million events, after 40 s:

| Options | Event loop | CPU seconds of a start |
| --- | --- | --- |
| C1 only | 2.36 | 0.8 |
| C1 only, young generation of 4 MB instead of 16 | 2.42, and 4 times the collection time | |
| C2 for the kernels | 1.50 to 1.52 (five processors) | 1.6 |
| The same, young generation of 2 MB | 1.59, and 9 times the collection time | |
| C2 for everything | 1.43, and still compiling at 0.42 | 1.8 |
| C2 and the Vector API | 1.30 | 3.0 |

## Changes

A quiet 32-core virtual machine (Zen 3, 16 physical cores). Processors' CPU seconds per million events.

| Change | Conditions | Before | After |
| --- | --- | --- | --- |
| Heavy load stays on the same groups, which are charged 20 ns per unpacked byte instead of 62 | 400 processors, 1.5 million/s; single runs on different machines | 3.1 | 2.55 |
| C2 for the kernels also where processors share cores | the same; runs in turn on one machine | 2.55 | 1.88, 1.85 |
| A group takes a burst of 40 ms before the next is used | not timed alone | | |
| Runs of up to 64 micro-batches instead of 32, from eight groups on | 80 processors, 4.5 million/s; three alternating pairs, the last at label share 1 | 1.28 (steal 2.5), 1.12, 1.17 | 1.02, 1.06, 0.99 |

- C2 doubles the CPU time of a start: 400 processors took 37 and 42 s instead of 24.
- Longer runs cost latency: the p99.9 of the two pairs without steal rose from 65 and 74 ms to 73 and 87.
- Without the burst, a backlog spread the whole scoring window over as many groups as it had runs. Those were
  cold, so their compilers took the cores that were to drain the backlog.
- Heavy load always starts at group 0, so a sink that takes over uses the warm groups. A first version advanced
  by one group every 200 million events. That cost 0.1 CPU seconds per million, in bursts, for no gain.
- Light load still rotates every 250 ms. It costs little, and it exercises every processor.

## Together with the work on the sources

200 processors, 3 million events/s, 40 processors paused, three alternating runs of 8 s. CPU seconds per million events:

| | 4f7202e | bd02bcc |
| --- | --- | --- |
| Processors | 2.23 (steal 1.3), 2.00, 2.00 | 1.14, 1.11, 1.14 |
| Sources ([source-cpu.md](source-cpu.md)) | 2.05, 1.85, 1.83 | 1.23, 1.20, 1.25 |
| All nodes | 5.53, 4.91, 4.90 | 3.30, 3.20, 3.31 |
| Load generator | 1.09, 0.99, 0.99 | 0.78, 0.76, 0.77 |

## Tried and dropped

| Option | Result |
| --- | --- |
| A vector kernel for the exact products, with the Vector API in processors | 345 against 620 ns an event on one thread, but a start of 3.3 CPU seconds |
| The same, but starting with scalar kernels and switching under load ([the patch](../experiments/active-groups/deferred-vector-kernels.patch)) | 2.33 and 2.27 against 1.88 and 1.85. The switch cost each processor about 2.5 CPU seconds, and afterwards a quarter of the samples were in vector operations that C2 had not compiled |
| Refilling a full scoring window only below 75%, on the guess that a backlog is dispatched in short runs | Runs averaged 48 micro-batches instead of 41, and the processors took 1.48 against 1.46 (single runs, busy machine) |
| Minimum and maximum by arithmetic instead of `Math.min` | 62 against 47 ns: C2 already uses conditional moves |
| Divisions in loops of their own, for C2 to vectorize | 30 against 100 ns for that loop, but no gain beyond the noise for a whole piece |

**The wrong guess** was that the kernels' microbenchmark predicts the cluster. Warm, they are about half of
a processor's time. About a third is the cost of waking with cold caches, twice per run: once for the
pieces and once for the models. Sending both in one message is the next step, and is not built.

## What limits the rate now

6 million events/s keep about 24 of 32 virtual cores busy, and the output then catches up at little more than 7
million. So a disturbance builds a backlog that lasts for minutes. A backlog also raises the CPU time per event by
about a third in every role (single runs: 3.2 in the nodes at 6 million, 4.4 with 7.5 million offered). Payload is then read
back from the disk and more groups are in use; their shares are not measured.
