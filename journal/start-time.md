# The start of commands and clusters

## Problem

`--version` took about 1 s, and `cluster start` of 20 processors 9 s or more. The 27 JVMs spent 120 CPU
seconds on class loading, compilation and touching heaps.

## Changes

Three alternating runs on a 32-core VM that other builds held at a load average of 23 to 55. Seconds:

| | `--version` | `subscription list` | `cluster start` | CPU of 20 processors |
| --- | --- | --- | --- | --- |
| Before | 0.61, 1.25, 0.95 | 1.6, 2.0, 2.4 | 11.5, 15.9, 11.5 | 58, 72, 63 |
| Only the named subcommand is loaded, and no Kafka jar; the heap expands beside the other warm-ups | 0.39, 0.49, 0.53 | 1.5, 1.5, 1.4 | 9.2, 10.0, 10.4 | 59, 67, 66 |
| That, with ahead-of-time caches | 0.48, 0.39, 0.45 | 1.1, 0.9, 1.0 | 10.1, 6.7, 8.2 | 46, 45, 46 |

The heap was then the longest step of a source. Expanding it by 2.5 GiB took 2.9 s on one thread, and
1.8 s on 4 or on 32.

## Who writes the caches

| Option | Outcome |
| --- | --- |
| The release archive | A cache fits one JDK build and one set of jar times |
| The user's first cluster, when it stops | A node would run on for seconds after SIGTERM |
| A background process | It would compete with the user's first load |
| **A small cluster at the first command** (chosen) | Delays that command once. A lock and a rename keep concurrent commands from a partial cache |

## What failed

The plan was to shorten the first seconds under load with the caches' method profiles. JDK 25 stores
profiles and linked classes only together with the archived module graph, which ZGC and the incubator
module each disable. So sources, sinks and controllers get parsed classes only. A warm-up of their
real message paths was not built.
