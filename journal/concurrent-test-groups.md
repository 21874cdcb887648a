# Concurrent test groups

## Problem

`.ci/run` took 41 minutes on 32 cores. Surefire distributes only top-level classes, so 115 Kafka tests ran in one JVM, and
Maven ran the modules in sequence, in four JVMs each. The goal was 15 minutes. **It is missed: a run took 22 minutes, later 27, and [now takes 19](#why-a-run-takes-19-minutes).**

## Decision

Each group of Kafka tests is a top-level class with its own cluster and broker. `bin/test` compiles once, and then runs four Maven
processes and the Python tests concurrently. Tests that depend on real latencies run afterwards, alone.

| Phase of one run, on an otherwise idle machine | Minutes |
| --- | --- |
| Build of `bin/ecstream`, then the build with the linters | 2.7 |
| Python, 4 workers, beside that build and the groups | 4.5 |
| Commands, 7 JVMs | 13.1 |
| Other modules | 13.0 |
| Simulation, at niceness 10 | 14.6 |
| Kafka, 7 JVMs | 17.5 |
| Timed tests | 1.8 |

## Why it is not faster

The cores are saturated while the groups overlap: 5% idle, and 200 to 300 runnable threads. In one sample of 4 s, the nodes of about
15 clusters took 18 cores, although the tests send few events. The test JVMs took 4.6, the commands 2.4 and the brokers 1.2. So more JVMs
cannot help. The remedies are fewer cluster starts, and nodes that cost less without load.

| Options of the nodes | CPU seconds for a start of 10 nodes | In the next 10 s |
| --- | --- | --- |
| Defaults | 58 | 20 |
| With the ahead-of-time caches | 51 | 18 |
| The caches and the quick compiler | 36 | 13 |
| The quick compiler and the serial collector | 40 | 12 |

These are single runs on a busy machine. The Kafka group uses the last row. The caches gain too little to tie the Java tests to the packaged jars.

Over ten classes took 5 to 8 minutes under that saturation, so the limit per class is 10 minutes and not the intended 6.

## After the cheaper event path

A run of e241bd82 passed 4,030 tests in 27 minutes, with another cluster on 4 of the cores during its first 5. The builds took about 5 minutes, the groups 20 and the timed tests 2.

**Wrong guess:** that cheaper idle nodes would shorten it. An idle cluster fell from 0.95 to about 0.5 cores, but its start rose from 62 to about 90 CPU seconds (single runs, the second on a busier machine), since controllers now use the optimizing compiler and
processors the vector kernels. There are also 220 more tests, and the new ones for backups, hashed columns and certificates start clusters.

| Change | Outcome |
| --- | --- |
| Quick-starting nodes for the tests of the file, job and monitoring commands too; 9 JVMs for those and Kafka's, 4 for the tests of nodes, 8 for the simulation | The four groups end within 3 minutes of each other |
| The JVM's default compile thresholds and no huge pages for quick-starting nodes | 48 instead of 52 CPU seconds for a start and 10 s. Not kept |
| The limit per class | Removed. Beside other load, nine classes exceeded 10 minutes, and without it one Kafka class took 11. It measured the machine's load, and `.ci/run` still lists the slowest classes |

A run beside other load took 35 minutes and had two failures. `BackupCommandsTest` deleted its `cluster.yaml`, which released its ports to another test; it now restores into another directory.
In `IsolatedBrokerTest`, a Kafka producer timed out after 60 s while it waited for a producer id. That was the first call after a broker's start, so its 60 s included the start of that JVM, while the tests allow 2 minutes for other steps.
The set-up now waits for the broker first. The cause is inferred from the code; a broker that exited would have given the same message.

## Not tried

- One cluster and broker per JVM, shared between classes. It would save about 30 starts, but makes results depend on the order of the classes.
- Starting the longest classes first. The last Kafka classes ran for about 3 minutes on a nearly idle machine.

## Failures and wrong guesses

- One group of 14 JVMs with default nodes finished 18 of 102 classes in its first 2.4 minutes, and was stopped. A command test was expected to
  wait most of the time, at 0.4 cores per cluster. A young cluster takes 1.2 to 2.
- Four Python workers with default heaps, beside the Java tests, left 18 of 125 GiB. They now use small heaps.
- The script that split three Kafka classes wrote the new files outside the repository, so 26ec62a4 deleted their tests, and everything still compiled.
  bc607f43 and ee9c7972 restored them. Compare the names of the test methods before and after such a change.
- Niceness orders only the processes of one login session while Linux's autogroups are on, and each node has a session of its own.
- `controllersRestartOnFullDisksWithOneSmallLogFile` passes without `takeCompactionLimit`, also at b5c4f279, because its log compresses into the small file. No test covers that method.

## The static analysis beside the tests, and less inlining

All figures are single runs on a busy machine, in CPU seconds. The whole suite was not timed for each change.

| Change | Before | After |
| --- | --- | --- |
| The tests wait for a plain build, and the static analysis runs on a copy of the sources beside them | 518 before the first test, in 257 s | 98, in 46 s |
| `-XX:FreqInlineSize=70` for the test JVMs, as the nodes have. Two simulation classes, with Maven | 144 | 109 |
| A test broker is formatted in the test's JVM | One JVM start per broker | None |

The optimizing compiler still takes 31 to 48% of the CPU time of a simulation class in a fresh JVM. The rest of that profile is flat: no method has over 1.5%.

| Tried and not kept | Outcome |
| --- | --- |
| The serial collector for the simulation | 140 instead of 128 for one class |
| Also huge pages and compact object headers; and with that, `FreqInlineSize=35` and `InlineSmallCode=1000` | 102 and 94 instead of 109, with settings that no node has |
| A cheaper idle node | Its profile is flat too. An idle cluster of quick-starting nodes takes 0.25 to 0.6 cores |

**A wrong guess:** that the starts of clusters dominate. A quick-starting cluster takes 33 CPU seconds, so 80 starts would be 7% of 20 minutes on 32 cores. A class-data archive could save a part of that, but needs jars at the start of the class path.

## Why a run takes 19 minutes

One run of 4,210 tests on 32 idle cores, shortly before release 0.5.0, took 1,144 s.

| Phase | Seconds | Test JVMs | Sum of the classes' seconds | Share of the time in which those JVMs ran a class |
| --- | --- | --- | --- | --- |
| Tools and both builds | 50 | | | |
| Tests of nodes | 997 | 4 | 3,803 | 95% |
| Tests of commands, beside them | 980 | 9 | 8,558 | 97% |
| Simulation, beside them | 974 | 8 | 5,265 | 68% |
| Other modules, beside them | 844 | 4 for each module | 1,692 | |
| Python, beside them | 514 | 4 workers | | |
| Timed tests, alone | 94 | 1 | 68 | 72% |

Three groups end within 23 s of each other, and the two with real clusters have no idle tail. So no order of the classes and no split of one can save more than 50 s.
Even without the builds and the timed tests, the run would take 16.6 minutes. More JVMs do not help on [saturated cores](#why-it-is-not-faster).
Reaching 15 minutes needs a quarter less work in the tests with real processes, which means fewer tests or [shared clusters](#not-tried). Neither was done for the release.

## Starved tests

Two submissions failed for one test each, and the machine had 250 runnable threads on 32 cores.

| Failure | Cause | Change |
| --- | --- | --- |
| `ExportLostEventsTest` | [A bug of the export](bugs/kafka/export-refuses-position-after-skip.md), in 1 of 40 rounds on a busy machine | Fixed; 0 of 39 rounds afterwards, and a case that forces the order |
| The set-up of `ControllerProcessTest` | Inferred, since its logs were gone. It allowed 30 s for cold JVMs, and did not wait for its sources. With autogroups, the test JVMs, the brokers, these nodes and the simulation share one scheduling group, while each launched node has its own | The set-up ends when the nodes are healthy or one exits. The waits of its faults are unchanged, which an independent model tester checked |
| `IsolatedBrokerTest`, `OperatorViewTest` | Not reproduced | None |

A failed test now prints its processes' logs. The simulation and the linters run under `SCHED_IDLE`, since niceness 10 still gave 200 threads the weight of 21.
With 12 JVMs for the tests of real processes instead of 13, a run of 4,630 tests took 1,142 s. Its load average was still 250, which counts the idle-class threads; one late sample had 85 runnable threads of the normal class. So those tests now get 9 JVMs.
