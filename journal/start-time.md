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
module each disable. So sources, sinks and controllers get parsed classes only.

## The first seconds of a load

`experiments/start-time/cold_start.py` starts `bench` at 1.5 million events/s as `cluster start` returns; its
first event follows about 4 s later. All figures below are from a quiet 32-vCPU AMD EPYC virtual machine,
with `freight` rows and a label share of 0.02, unless they name a busy one. Single runs, with 400 processors:

| Variant | Seconds above 200 ms | Worst latency, ms |
| --- | --- | --- |
| Everything cold | 8.5 | 2,097 |
| A cold load generator against warm nodes | 0.7 | 310 |
| A generator that had warmed up its packing and checking, as in the rows below | 4.6 | 1,208 |
| 40 processors | 4.0 | 1,084 |
| G1 and no Vector API in sources and sinks, with caches from 8 s of training | 4.0 | 1,072 |
| C1 only in sources and sinks | 1.3 | 482 |

The host withheld 1.1 cores in the first run and at most 0.5 in the others, so the generator's warm-up
was not kept. The cause is the profiling and optimizing compilation in sources and sinks, which took 9 cores.
C1 only costs 3 more cores for good. On a busy machine the slow start also expired timeouts: both
producers moved to one source, the sinks alternated, and the controllers held an election.

In a prototype, an idle source or sink sends 1.5 million events through a temporary cluster in its own process
(`RoleWarmUp`). It does so after it has begun to serve, because it needs 6 s, or 18 s beside 400 starting
processors. By then the heap was committed whole at start, and the data path was cheaper:

| Seconds above 200 ms | Without `RoleWarmUp` | With it |
| --- | --- | --- |
| 400 processors | 1.7 | 0.6; 1.2 when the driving sink's warm-up failed |
| 40 processors, where the load cuts the warm-up short | 2.5 | 1.6; 0.9 with `CICompilerCount=6` |

It costs about 25 CPU seconds in each source and sink, and the start of 400 processors took 41 and 44 s
instead of 36. Hence it needs 4 cores per such node. The client and the controllers are still cold, and
about 50 compiled methods meet a new branch under the real load. The failure was a port that another
process took between its choice and its use; ports now stay reserved.

**It was not kept** ([the patch](../experiments/start-time/role-warm-up.patch)). The limit of 3 s is met without it,
and one second per cluster start does not repay 530 lines, a slower start, a dependency of the server on the client,
and plaintext ports on a node that is configured for TLS.

## Shorter starts

| Change | Its own gain, on a busy machine |
| --- | --- |
| Lower compile thresholds for `VectorKernels`, for which a source or sink waits | 2.4 and 2.5 s to 0.7 and 0.8 |
| Heap, kernels and Raft are prepared beside the construction of the node | Not measured apart |
| Short commands initialize YAML and gRPC beside the argument parser | 1.03 to 0.89 s, medians of 7 |
| They use the serial collector | 0.89 to 0.78 s |

All together, in three alternating runs with 20 processors:

| Seconds | Before | After |
| --- | --- | --- |
| `--version` | 0.42, 0.33, 0.34 | 0.37, 0.32, 0.33 |
| `subscription list` | 0.78, 0.64, 0.61 | 0.59, 0.53, 0.57 |
| `cluster start` | 8.0, 5.3, 5.2 | 5.1, 4.7, 4.8 |

A source or sink listens after 3.4 s, in which it commits 3 GiB, and the controllers have a leader after 3.6 s.
No clear gain came from `-AlwaysPreTouch` for nodes, or from `-AOTReplayTraining` and an unrelocated cache for commands.

## The exit of the JVM

`cluster start` returned 330 ms after its last message. A JVM waits up to 300 ms at exit for threads in native code,
and the socket poller of the health queries' virtual threads never leaves it. With platform threads,
`cluster status` took 0.62 to 0.77 s instead of 1.05 to 1.22, in five alternating runs on a busy machine, with
the same 1.3 CPU seconds. A sink also loads its dashboard before it waits for its heap, which took 80 ms in one trace.

The heap remains the longest step: 2.3 of a sink's 3.0 s. ZGC commits it with `fallocate` on one file, whose lock
admits one thread at a time. Starting that before the configuration is read would gain 0.16 s, and was not built.

## The remaining time of a short command

In `subscription list`, the JVM's start takes about 0.13 s, building the argument parser 0.25 s, and the call 0.09 s.
picocli's class files have the version of Java 5, so the cache omits them, and about 170 are loaded and verified at every start.
Medians of 7 to 11 alternating runs on 6 cores of a busy machine, without the script's 0.04 s. None was kept:

| Variant | Without, s | With, s |
| --- | --- | --- |
| picocli rewritten to the class version of Java 8, so that it is cached | 0.59, 0.53 | 0.48, 0.44 |
| picocli first on the class path | 0.59 | 0.57 |
| No bytecode verification | 0.77 | 0.69 |
| The preloader also makes a call | 0.51 | 0.47 |
| That, and picocli's classes are linked in parallel | 0.47 | 0.49 |
| A cache without class linking; a CDS archive | 0.77 | 0.88; 0.77 |
| The rewrite, the call, an earlier start of gRPC, and fewer optional parts of picocli and Netty | 0.55 | 0.44 |

Even the last misses 0.4 s, and it would ship a modified library and add a commit to every command.
