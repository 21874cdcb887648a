# Leaving a failed source in time

## Problem

Three measurements missed the 200 ms of P8:

1. In a [rolling upgrade](cluster-version.md#the-limits-on-an-idle-machine), a source's kill directly after the other's restart made results 290 to 400 ms late.
2. [On separate machines](separate-machines.md), a source's pause made some producers' results 648 ms late, and its return caused refusals. Controllers' faults cost two to three times their output gap.
3. With [10,000 producers](small-requests.md), the kill of one of 4 sources gave a p99.9 of 564 and 781 ms.

Latencies are in ms. Unless a figure is from the simulation, it is one run on an otherwise idle 32-core AMD EPYC virtual machine with ext4.

## A kill directly after a restart

The restarted source's class-loading log, on a busy machine, showed two delays in a row:

| From the kill | What happened |
| --- | --- |
| 0 to 92 ms | Nothing. The killed JVM's sockets stayed open, probably while the kernel freed its heap, so it looked paused. No producer hedged |
| 92 to 220 ms | The first request loaded some 250 classes and lambdas, from gRPC's deframer to the pieces |

**A reconnection sets a source's expected latency to 400 ms,** so that producers return to it only after two seconds. A hedge to it therefore needed a wait of 400 ms, even from a source that had stopped answering.
A larger heap takes longer to free, which would explain why default heaps had been worse. The guess that the reconnection's backoff was at fault was wrong: the connection existed.

| Change | Worst latency of immediate kills, `experiments/upgrade/measure-restarts 100000` |
| --- | --- |
| None | 351, 400, 297, 358 |
| A failed source is also left for one that has not been tried since its own failure | 252, 255, 284 |
| After a wait of 5 s, with that change | 154 |

The rest is cold code, which only real requests reach. So a source that starts under load now fails `/health` for 3.5 s, in which its producers return. It accepts events all the while.
A [temporary cluster](start-time.md#the-first-seconds-of-a-load) would also warm up a source that no producer prefers, but costs every start seconds of CPU time.
With both changes, at 96630349, four kills that followed the other source's readiness at once had 122, 117, 145 and 118, and a kill after a wait of 5 s had 124.

## A silent source

Every timeout of a hedge grew with the recent latencies, which include the producer's own stalls. The generator with the 648 ms had lost 1.2 of its 2 cores to steal just before.
A source that owes a heartbeat is now left once it has sent nothing for 25 ms plus twice the baseline, which is a mean of clipped latencies over 5 s. A fixed limit would repeat every request of a producer with a slow link of its own.
The rule applies at most once a second, because in an overload every source can be silent in turn.

## Refusals after a return

A source that was paused or cut off for 2 s finds that its runs have timed out, and refuses their requests. Another source had committed them long before, so no event was refused,
but the client reported a refusal, and `bench` counted all events in flight. Both clients now ignore the refusal of a committed request.

## A stall of the controllers

A commit is three round trips and a sync: the proposal, the append and the witnesses' reports. A source has one proposal in flight, so a run also waits for the previous one.
On the fleet that was 8 ms at calm times and 9 at the median. The earlier 20 to 28 came with steal on the controllers, so proposals were not pipelined.

During a stall every producer hedged, although no source could commit, and the duplicates then delayed the recovery. A source now reports throttling while its copies are synced,
its proposal is late, and the controllers answer without a new entry. In the simulation, with 3 sources whose links carry about three quarters of the whole load each, and a stall of 100 ms:

| Worst latency of three seeds | Before | After |
| --- | --- | --- |
| Calm controllers | 160, 266, 148 | 137, 143, 144 |
| Controllers that also stall for 15% of the time | 157, 316, 212 | 157, 145, 215 |

The first version counted any answer. Over a route to the controllers with a delay of 1.5 s, answers still arrive every 20 ms, and without other producers the log does not advance.
So the only producer stayed at that source, and each request took 1.5 s. An answer now repeats the time of its request, and counts only within 40 ms of it.

## The weights

These changes have unit tests, and were not timed alone:

| Finding | Change |
| --- | --- |
| In the simulation, a source with a full link reported 15 ms while its results took 400, so a noisy one stayed without load | The time of the second copies counts as far as two targets share it. One slow target still does not count |
| A failed source's report stayed the reference for 3 s | It counts as slow as its next probe is overdue |
| After a pause of 2 s, one sample kept a source's latency above 300 ms for another second, and on the fleet it had no load for 4 s | For the weight, a sample counts up to 100 ms plus twice the mean. With that limit on the credit's base latency too, a backlog after a pause of the controllers drained up to 2 s later, and `BacklogDrainTest` failed |
| On the fleet, a restarted source had no load for over 6 s, while another carried 1.45 million events/s. The likely cause is the ramp of 20 s, which a run of 128 requests started | It takes a run of 128 different producers |

### Not kept: balancing the load

Six producers spread unevenly, and after a failover one source can have five of them. In the simulation, with links as above and 1,200 requests/s, all five then hedge together, overload the other source, and return.
[The patch](../experiments/load-balancer/README.md) lowers the weight of a source that has a queue and too much load, holds back its hedges meanwhile, and compares latencies with the median, in which a failed source counts as the slowest.

| Worst latency through a source's pause, by seed | Calm sources | Another source stalls for 35% of the time |
| --- | --- | --- |
| Unchanged | 1,376, 120, 1,227 | 1,481, 1,353, 785 |
| The median alone | 1,427, 120, 1,227 | 1,525, 1,268, 1,360 |
| And an overloaded source lets only its surplus hedge | 1,462, 120, 204 | 1,255, 793, 1,304 |
| The median, balancing by weight, and later hedges of copies | 286, 257, 304, 868 | 523, 535, 1,036, 1,243 |
| And no hedges while the syncs are on time | 180, 162, 131, 259 | 560, 478, 438, 862 |
| The patch, whose rules for that are narrower, so that a moderately slow link is still left | 342, 122, 176, 630 | 1,247, 1,173, 1,319, 1,115 |

The rows after the first also have the changes of the weights above, and the pause lasts 2.5 s instead of 3 in the last three. Small changes of the rules moved single seeds by a factor of five, and no variant met the limit. **The median was a wrong guess:** where one source can carry the whole load, it raised the worst latency
from 151 to 269 up to 380 to 754, because producers then alternate between a noisy source and a loaded one. Every move repeats the unanswered requests, so balancing probably needs moves without duplicates.

## The kill under 10,000 producers

`experiments/small-requests/trace_kill.py` samples each group of threads around the kill. All rows have paced calls, as described below.

| `bench` has | Steal | Deoptimizations in `bench` | Its compilers, cores | Worst latency |
| --- | --- | --- | --- | --- |
| Its defaults | 0.2 | 167 | Up to 6.7 | 2,521 |
| The same, at a second kill 28 s later | | 2 | 0.8 | 210 |
| 16 shared I/O threads instead of 8 | 0.2 | 114 | 5.3 | 3,191 |
| The parallel collector with huge pages, and without Netty's leak detection | 0.1 | 174 | 7.6 | 985 |
| No omitted branches, and less inlining | 3.9 | 23 | 1.5 | Seconds, even before the kill |
| The same in sources and controllers too | 2.0 | 24 | 1.7 | Seconds, even before the kill |

**The cause is the load generator's JVM.** The kill runs branches that its compiler has omitted, in Netty, gRPC and the client. Its I/O threads are 80 to 90% busy, and then run interpreted code while the compilers take the idle cores.
Ten thousand real producers would not share one JVM, so `measure.sh` now starts `bench` without that speculation. It also uses the fourth row's options, with which the I/O threads took 6.2 cores instead of 7.3.
Both of those runs had steal, under which this load is an overload. **Without steal, at 96630349, the first kill still missed 200 ms:** the p99.9 was 293, and the worst latency 376.
The first three rows are worse than the earlier 843 and 967. They are single runs, so the difference may be noise or due to the changes below.

| Change of the Java client | Reason |
| --- | --- |
| An I/O thread opens at most 200 calls a second for producers that still have a usable one, and none to an unreachable source | The kill ends 5,000 calls. Each was reopened in vain, and replaced by another, at once and in cold code |
| No tick for a request in its first 20 ms, and no poll after the last commit | These polls were 7% of `bench`'s profile |

Both profiles are flat, and most of each is gRPC's cost per message. With 4 sources, a request took 111 µs on the nodes, at a steal of 1.8. The echo took 38 µs beside it, so the ratio is 2.9, against a goal of 2.
`bench` took 9.0 cores. A delay that bundles a busy producer's requests was not built: by Zipf's law it would save a fifth of the messages, and an estimated 8% of the client's time and 4% of a source's.
