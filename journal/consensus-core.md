# A Raft core without I/O, in place of Ratis

## Problem

A fault of the leading controller stayed within the latency limit in 7 of 24 cases on separate machines ([fault-matrix.md](fault-matrix.md)).
Output paused for 120 to 340 ms, and for up to 750 behind a slow link. No new trace was taken; the causes below come from that matrix's logs, from
[fast-failover.md](fast-failover.md) and from the code.

| Cause | Can Ratis avoid it? |
| --- | --- |
| 45 ms of detection, 10 for an exchange of suspicions, 13 for the election, and 14 for a first commit that rolls a segment | Only the first part |
| The detector starts one election per term. If that fails, Ratis's timeout of 120 to 180 ms follows. Gaps of 200 to 300 ms fit this | No: the same value bounds the syncs of an election |
| No entry commits before the leader's own sync, so a slow disk needs a detector and a transfer: 170 to 210 ms | No |
| The detector measured only the leader's outgoing delay. A slow input needed a second detector | With more code |

The package had 3,900 lines, with four detectors and a transport for Ratis, and none of it ran in the simulation. It now has about 2,200, admission and migration included.

## Design

- **One rule.** Every message echoes the send time of the last one from the other side. A follower suspects the leader when its last complete round trip began
  more than 30 ms ago, plus twice the round trip to the other follower. That needs no estimate of clock offsets, covers both directions, and leaves uniformly slow networks alone.
  A rule on commit progress was not built: it would also fire when all disks are slow, where no election helps.
- **A pre-vote is not requested.** A suspecting member repeats its log position, and the one with the better log stands. One suspicion alone costs nothing.
- **Messages are state.** Each repeats everything that the receiver needs, so there are no calls, call timeouts or retries.
- **The leader's sync is one of three.** Admission never trusted a controller's own disk, so its argument is unchanged. A follower's confirmation counts only while its contact is under 360 ms old.
- **Proposals reach every controller after 20 ms**, not 50, and a new leader submits those that it holds. Sending each to all three at once would cost two messages per commit.
- **Two files, overwritten in turn**, on the same `Disk` as the other logs. The writer takes the unsynced part from the log in memory, so a hung disk queues nothing, and a failed write only restarts the file.
- **The migration reads Ratis's files itself**, in 140 lines, so the library is gone.

These changes were measured only together.

## What failed

| Found by | Defect | Fix |
| --- | --- | --- |
| `AdmissionTest` | A member below its floor reported the floor as its position, won the tie by its id, and could not stand: no leader | The pre-vote says so |
| `FailoverTest` | While the old leader's entries still arrive, each follower sees the other's position as older, and both stand: 80 to 111 ms | The better candidate starts the next term at once |
| The simulation, 2 of 60 seeds with resizes | A controller told a node of its removal before that entry was released, when a lost disk can still undo it. The consensus that never lost an entry had hidden this | The notice waits for the release |
| Separate machines, pass 0 | Behind a slow link, the former leader stood against vote requests that had waited in its queue, and deposed its successor: gaps of 79 and 92 ms | A request needs a recent echo, and a leader that is deposed while a follower answers stands again at once |
| Separate machines, pass 2 | A kill 0.9 s after a needless election had a gap of 91 ms, probably because that had raised the timeout | The first election does not double it |

`RaftSimulationTest` passed 10,000 seeds before the last two fixes, and 3,000 after them. It passed 10,000 again at 6d68273c (`-Draft.seed.count=10000`). The tests find all eleven patches `experiments/planted-bugs/raft-*`: six by seeded faults,
and five by scripted cases. The whole-cluster simulation now runs this core with old, empty, full and failing controller disks, and checks that all released entries form one history.

## One machine

`bench --processors 10 --rate 100000 --fault-node leading-controller`, label share 0.02, ext4, on 6 shared cores of a host with a load average of 66 to 103. One run each, alternating, with three faults
6 s apart. "Before" is commit 6f5ae66.

| | Before | After |
| --- | --- | --- |
| Pause: longest gap of acknowledgements, ms | 130, 296, 105 | 39, 43, 26 |
| Kill: the same | 109, 201, 118 | 38, 42, 103 |
| Worst latency of the six faults, ms; 129 to 173 without a fault | 175 to 444 | 79 to 151 |
| The controllers' CPU seconds in 22 s, with pauses; with kills | 17.4; 22.3 | 14.2; 17.0 |

The cause of the 103 ms is unknown. An earlier pair of runs with pauses, at 200,000 events/s, gave 105, 198 and 285 ms before, and 46, 35 and 30 after.

With the optimizing compiler, in two alternating pairs after a warm-up of 45 s, the controllers used 16.5 and 14.8 CPU seconds instead of 18.5 and 18.4, and a kill's gap was 46 and 42 ms
instead of 43 and 36. That is too few runs to change the option, so it stays off.

## Separate machines

The method of [fault-matrix.md](fault-matrix.md), with three sources and 1.5 million events/s, but without ahead-of-time caches, and with 3 cores per generator. All passes ran on one unselected fleet, in which
a source and a sink often had 1 to 2 cores of steal. No result was wrong or missing in 1.2 billion. Each pass has about 14 faults of the leader, 1 to 19 s apart.
A cell has the worst latency from a fault until the next one, and in parentheses the longest output gap, in ms; for repeated faults, the worst. Passes 3 and 4 ran the final code.

| Fault | Pass 1, share 0.02 | Pass 2, share 1.0 | Pass 3, share 0.02 | Pass 4, share 1.0 |
| --- | --- | --- | --- | --- |
| None | 264 (71) in 2 s | 570 (82) | 239 (60) | 479 (78) |
| Kill and restart | 1,175 (221) | 266 (91) | 1,317 (57) | 248 (63) |
| Pause, 100 ms | 988 (173) | 182 (68) | 301 (59) | 201 (51) |
| Pause, 2 s | 554 (143) | 153 (52) | 186 (57) | 323 (68) |
| Stutter | 433 (102) | 234 (55) | 159 (53) | 169 (46) |
| Partition | 705 (114) | 161 (40) | 252 (77) | 170 (62) |
| 1% loss | 245 (61) | 167 (58) | 344 (44) | 171 (42) |
| Slow link | 1,140 (199) | 181 (57) | 690 (88) | 255 (71) |
| Slow disk | 222 (62) | 170 (44) | 383 (59) | 258 (49) |

- **The gaps of a fault are now within those without one**, or nearly: in the first second of the 26 faults of passes 3 and 4 they were 26 to 77 ms, and above 70 twice. Every kill, pause, partition and slow link cost exactly one term.
  Two further elections were needless; both came when the fault script started on the leader's machine.
- **200 ms is not shown**, because this fleet missed it without any fault. In that first second, 21 of the 26 faults stayed within 200 ms. Two others (323 and 609 ms) began above it, and three reached 215 to 258.
- Pass 1 was overloaded throughout, with stores of 26 to 39 ms, and so was the end of pass 3, where the latency rose to 1.3 s over 20 s at a median of 81 ms. Sources and sinks had steal in both, but the cause was not isolated.
- The `commit` stage took 11 to 13 ms, and 23 to 27 while the leader's machine had 0.15 to 0.3 cores of steal. The rule does not replace a leader that is only that slow.
- The leader used 0.33 to 0.48 cores, and a follower 0.23 to 0.44.
- Pass 0 is not in the table: a faulty script applied its kills and pauses to all three controllers at once. Output resumed about 8 s after each such kill.

The hedge policy is unchanged. It repeats a request after 25 ms plus twice the usual latency, which these gaps seldom reach; hedges during the faults were not counted.

## Limits

- A leader whose link only to the sources and sinks is slow is not replaced. The followers then forward proposals after 20 ms, and deliver the entries.
- A leader with a hung disk and a broken link to one follower commits nothing, although the two followers could.
- A snapshot is one message, and the role thread serializes it.
