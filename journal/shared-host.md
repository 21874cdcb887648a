# A whole cluster on eight cores

## Problem

`ecstream chaos --duration 1800 --rate 20000 --seed 1` on an 8-core virtual machine missed P5 under 0.2.0
([fault-suite.md](fault-suite.md)), and again at d1a112c: output paused for 55 ms in one of eight
`kill_processors` faults.

The kill was not the cause. The long gaps came while the processors restarted, with no safepoint, slow sync or
steal beside them. With no fault, the 27 nodes used 5.5 to 5.7 of the 8 cores at only 20,000 events/s, and their threads
spent about twice as long in run queues as running (`/proc/PID/task/TID/schedstat`). An event passes through
some 50 wake-ups, and each can wait for a time slice. A starting JVM, or the compilers of a source that restarted a
minute ago, take the remaining cores.

## Options

AMD EPYC virtual machines of 8 cores, ext4. The workload alternates `kill_processors` with `kill_source`, so that
some JVM is always cold. It is harder than the full suite.

**Fewer commits.** The guess was that 400 tiny requests a second cause most of the wake-ups. One run each:

| Variant | Cores of the nodes | Waiting, cores | Output gap per `kill_processors`, ms (also killing sinks and leaders) |
| --- | --- | --- | --- |
| Unchanged | 5.5 | 10.3 | 49, 34, 38, 35 |
| The full proposal interval from two commands on | 5.1 | 6.1 | 50, 42, 52, 44 |
| Also records in groups of 8 ms | 5.0 | 4.7 | 61, 39, 36, 64 |
| The same, 16 ms | 4.0 | 3.4 | |

The queues shrink, but the interval itself becomes part of each gap. Rejected.

**Scheduling policies.** A script switched the policy of some threads every 0.5 to 0.6 s, in random order, on two
machines. "Background" means the compiler threads and starting processors. The figures are acknowledgement gaps above
28 ms during restarts, relative to the unchanged policy in the same run, and the longest output gap:

| Policy | Gaps, on each machine | Longest output gap, ms (unchanged: 39 to 55) |
| --- | --- | --- |
| Background threads with a time slice of 50 ms | 1.7, 1.2 | 44, 50 |
| All others with a slice of 0.3 ms | 0.8, 1.4 | 42, 100 |
| Background threads at `nice` 10 | 0.7, 0.6 | 34, 64 |
| Background threads under `SCHED_IDLE` | 0.1, 0.3 | 30, 39 |
| Only C2 threads under `SCHED_IDLE` | 0.6, 0.4 | 44, 32 |
| Only starting processors under `SCHED_IDLE` | 1.1, 0.5 | 93, 54 |
| Starting processors pinned to one core | 1.1, 0.9 | 160, 50 |

So the compilers matter more than the starting JVMs, against the first guess. `SCHED_IDLE` was rejected all the same.
An overloaded host would never compile the code that ends its overload, and an unprivileged process cannot undo the policy.

**Smaller thread pools (chosen).** Each source and sink sized its pools as if it had the host to itself: on 8 cores,
three C2 threads, four transport threads and four workers. `-XX:ActiveProcessorCount` for sources, sinks and controllers
sizes all of them at once. Output gap per `kill_processors` in ms, one run per machine:

| Count | First machine | Second machine |
| --- | --- | --- |
| 8 | 60, 32, 63, 32, 40, 33, 70 | 51, 57, 42, 38, 43, 38, 83 |
| 4 | 49, 61, 56, 51, 52, 41, 66 | 68, 53, 47, 36, 40, 35 |
| 2 | 55, 26, 26, 21, 29, 19, 30, 32 | 57, 39, 52, 31, 29, 32 |

The launcher now gives them the host's cores divided by its sources and sinks, at least 2, if that is below 8. A
machine of 32 cores, or a host with one source or sink, is unchanged. The first fault of each run comes seconds after the
cluster's start, while every JVM compiles, and still exceeds 50 ms.

With later changes to the JVM options, three alternating pairs on the second machine missed 50 ms in 1 of 18 kills
(60 ms), against 7 of 19 (up to 69 ms) with the full pools. [releases.md](releases.md) has the runs of the whole suite.

## On 32 cores

Smaller pools gained nothing there: at 6 million events/s, the p99.9 was 88, 74 and 77 ms with them, and 5,960
(steal 0.4), 78 and 74 without, at the same CPU time.

With 400 processors at 1.5 million events/s, a trace in the sink split the longest gaps, 26 to 33 ms, into 7 to 18 ms
until the next commit, 6 to 8 until the holder's manifest, and 6 to 8 until the k-th reply. That is the proposal
interval plus one run's pipeline, and no stall. In a run during which the host withheld 3.9 cores, gaps reached 112 ms,
and each of the nine longest coincided with 20 to 40 ms of steal on some core.
