# The cost of a commit

> Superseded, wholly or in part, by [consensus-core.md](consensus-core.md).

## Problem

The controllers of 0.2.0 used 3.1 cores for 250 proposals a second. A profile at 100,000 events/s had
no hot method: 28% was the kernel, most of it context switches. The role and transport threads
together took about 40% of a controller. A commit needed 31 messages besides Raft's own four.

## Changes

| Change | Its own effect, by count or profile |
| --- | --- |
| A witness reports to the announcing controller only, and only the leader announces unasked | 15 messages instead of 31. The followers still get each report within 20 ms, and the release rule is unchanged |
| The role runs on the transport's event loop | No switch of threads per message; the role thread had woken 600 to 700 times a second |
| Ratis's metrics are discarded | Their skip lists were about 1% of the samples. One dependency less |
| The interval between proposals follows the size of the last: 0 after one command, 16 ms from four on, instead of always 8 | Half the proposals under load, for 4 ms more latency on average. Consecutive single events no longer wait |

The changes were timed only together, beside changes to the data path, on a 32-core VM with ext4 and a
load average that rose from 22 to 109. Three alternating runs: 100,000 events/s, label share 0.02.

| | Before | After |
| --- | --- | --- |
| The controllers' CPU seconds, as `bench` reports them for 8 s | 28.2, 20.2, 11.6 | 16.3, 11.6, 9.1 |
| Median latency, ms; only the first pair had about the same load average | 19, 14, 92 | 24, 96, 212 |
| One event on an idle cluster, medians of 60, ms, in other runs | 19 to 37 | 19 to 67 |

So no gain for a single event was shown. `experiments/start-time/measure.sh` measures it, and needs an
idle machine.

## Rejected, and wrong guesses

- Proposals to the leader only would save two more messages, but a new leader could not submit the
  last proposals before their retry.
- Ratis seemed to send a second request for the commit index. Its source shows that it does not.
- The client's linger of 1 ms seemed to delay a single event. An idle producer already skips it.
- No poll delays a single event: a role polls after every message.

## Fewer periodic messages

A profile of three controllers is still flat. By thread: role and transport 35%, Ratis's gRPC 30%, its log
writer 10%, its appenders and appliers 12%, the supervisor 6%. Applying the metadata is 4%.

- While entries arrive, a source or sink sends its follow request to one controller in turn, not to all three.
- A sink does not propose a synced offset that has moved only among released results.

Both were timed together with the [warm-up of sources and sinks](start-time.md), in three alternating runs on a quiet
32-vCPU virtual machine with 20 processors. The single events began 4 s after the start, during that warm-up.

| | Before | After |
| --- | --- | --- |
| Controllers' CPU seconds per million events at 1.5 million/s, label share 0.02 | 0.96, 0.87, 0.88 | 0.84, 0.79, 0.81 |
| Single events 1 to 50, up to 40 ms apart: median to the result, ms | 24.3, 23.7, 24.1 | 17.7, 16.8, 16.2 |
| Events 151 to 200, without pauses | 16.5, 14.7, 13.6 | 11.8, 11.7, 12.4 |

Begun 12 s after the start, the first 80 took 13.0 and 13.8 ms, and events 241 to 320 took 10.3 and 9.8, of
which 7.4 precede the acknowledgement. No timer is on that path; it has two serial syncs and some 30 thread wake-ups.

| Also tried | Outcome |
| --- | --- |
| G1 or the serial collector, with huge pages, in one follower of a busy machine | The same CPU time as ZGC, and pauses of 8 to 35 ms |
| C2 in one follower | 11 more CPU seconds in the first 80 s of load, then 32% less. It breaks even after 3 minutes, and competes with the first load; `ECSTREAM_CONTROLLER_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` selects it |
| `CompileThresholdScaling=0.1` | No gain for single events, and a start that is 0.9 s longer |

A much lower cost needs fewer commits, which adds latency, or a Raft implementation on the role's thread.

## Raft on the project's transport

With a proposal per run, the controllers commit about 270 entries a second at any high rate. `ControllerBenchmark`
makes that load with real metadata replicas and commands without effect. The figures below are from 22 cores of a 32-vCPU
AMD EPYC virtual machine with ext4, **which other work held at a load average of 40 to 50**. The builds ran side by side,
three times, so they shared that noise. CPU time is that of all three controllers, from 10 to 20 s into the load.

| Build, each with the changes above it | CPU per commit, ms | Context switches | Median from proposal to delivery, ms |
| --- | --- | --- | --- |
| Ratis's gRPC transport | 7.36, 7.37, 7.13 | 52 | 5.4, 6.3, 6.9 |
| Ratis's messages on the controllers' own connections | 5.04, 4.94, 4.93 | 32 | 4.8, 5.9, 5.9 |
| Proposals go to the leader only | 4.93, 4.91, 4.81 | 31 | 4.6, 5.9, 5.7 |
| A follower's applied entries wait for the role's next poll | 4.78, 4.68, 4.72 | 31 | 4.6, 5.7, 5.6 |
| A follower learns the commit index every 16 ms | 4.54, 4.58, 4.53 | 30 | 4.5, 5.6, 5.7 |

The second row is several changes that were not timed apart. The thread that appends an entry sends it, and the follower's
role thread hands it to Ratis. An append also serves as a heartbeat. The probes of gRPC's connections are gone, and the
supervisor wakes every 100 ms instead of 10. Proposals to the leader only, which were rejected above, now cost a failover one
round trip: a node repeats its proposal when a new term is announced.

Ratis answers an append of entries that it already holds without waiting for their sync. So `RaftRequestHandler`
confirms an append only after all earlier ones.

### Roofline

On the same loaded machine, a synced write of 200 bytes took 0.55 ms and 0.26 ms of CPU time. A loopback round trip between
idle processes took 0.14 ms, and 0.13 ms of CPU time on each side. A commit is one sync and three round trips: the
proposal, the append and the witnesses' reports. That is 1.0 ms, and about 2 ms of the controllers' CPU time for three syncs
and 17 messages. At a load average of 23 the second build took 2.5 ms and 4.1 ms.

Its profile is flat: 41% kernel, 46% compiled Java and 10% JVM. Applying the metadata is 2%. Each wake-up runs with
cold caches. Five thread switches remain in the serial path, all inside Ratis: to and from its log thread, through a thread pool
before a follower's reply, and through the leader's event and apply threads.

| Also tried, one run each | Outcome |
| --- | --- |
| C2 alone, after 500 calls | 21 to 35% less CPU time after 20 s, and a median of 2.8 ms instead of 4.1. But each controller first spends 18 more CPU seconds, and the first 1,000 commits take twice as long. Not the default |
| Tiered compilation with low thresholds for C2 | 16% less, for the same initial cost |
| The serial collector | 6% less, with its pauses |
| More inlining in C1; compact object headers | 6% and 2% less; the former compiles for 3 s longer. Both are near the noise |

Not built: sending to the slower follower only every 16 ms might save a fifth, but every commit would then wait for one
particular follower. The witnesses' round trip cannot be merged into the delivery, because a delayed delivery could then
reach a node after it has given a lower position to a starting controller.
