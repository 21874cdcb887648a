# Consensus: Ratis with an admission floor

> Superseded, wholly or in part, by [consensus-core.md](consensus-core.md).

[An own Raft core](consensus-core.md) has since replaced Ratis. The admission floor remains.

Every acknowledgement waits for one Raft commit, so the controllers must commit in a few
milliseconds, fail over within 1 s, and never forget a commit, even when one returns with an old or
empty disk.

All figures are from one 32-core VM with ext4, **shared with other builds and benchmarks at a load
average of 60 to 320**. They are upper bounds and rank options only roughly. None is from an idle
machine, and none was taken at 3 million events/s.

## A disk that went backwards

Ratis formats an empty directory and lets an old one vote. `AdmissionTest` shows the loss
(`losesCommittedEntriesWithoutTheRule`): two controllers commit while the third is down, one of the
two is restored from a copy, and it elects a leader with the third.

| Option | Why not |
| --- | --- |
| A marker file that says "this disk was a member" | An old copy has the marker too |
| Remove and re-add the member as a listener | Needs a working leader, so it cannot recover from a power loss on all three |
| Don't start Ratis until the log is current | The leader cannot refill a server that is not running |
| Let only the most up-to-date log vote | After a power loss that may be one controller, which is no majority |
| Ratis's pause of elections | Stops the candidacy but not the vote, and a paused candidate never restarts its election |
| **A floor** (chosen) | |

The floor is the highest term and log position that the peers report after the start. The controller
acts as if it had promised all of it: it follows no leader of a lower term, and votes only in a higher
term and for a log at the floor, its own included. One rule covers the first start, a refill, and a
power loss with a lost disk. It is enforced around Ratis's RPC layer, with no patch to Ratis. The price
is that a cold start needs all three controllers.

[A later entry](controller-start.md) covers a start while another controller is unreachable.

## What the Ratis 3.3.1 source required

| Finding | Remedy |
| --- | --- |
| The leader never resumes below a follower's `matchIndex`, so a rolled-back follower is stuck until the next election | `RewindingLogAppender` |
| A candidate discards the vote of an empty log, so one intact and one replaced controller never elect | `GatedServerRpc` clears that field; the floor makes the vote safe |
| No directory is ever synced, nor a received snapshot | `LogDirectorySyncer`, `RaftStateMachine.reinitialize` |
| A torn tail in a preallocated segment is a checksum error, fatal by default | Cut it: a shorter log is only an old disk |
| `takeSnapshot` runs on the thread that applies entries | It only starts a background write, and reports it on a later call |
| After one failed write the log refuses all later ones | `RaftSupervisor` reopens it |
| A leader that lost its majority does not stand for 10 s; a follower that failed is retried after up to 5 s | 300 ms and 20 ms |
| Followers open no connection until they ask for votes, and gRPC backs off for up to 2 minutes | `PeerProber` |
| Loading `ExitUtils` replaces the process's handler of uncaught exceptions | The handler is put back |

**A wrong guess.** The first version treated an unreadable term file as damage and set the whole log
aside. Filling a 200 MB tmpfs under a controller showed that Ratis renames an *empty* term file into
place when the write fails, so one full disk under all three controllers could have discarded every
log. The file is now rebuilt from the log's term. A candidate whose write fails also stops its
election for good, which the supervisor now detects. With all three disks full for 12 s, commits
resumed about 1.7 s after space returned.

## Commit latency

`ControllerBenchmark`: three controller processes; four proposers, each with one proposal in flight
at most every 4 ms; 0.1 to 5 KB, one in 2,000 of 200 KB; from proposal to delivery.

The best run, at a load average of 114 at its start, had 26,908 proposals in 30 s: p50 2.8 ms, p99
10 ms, p99.9 22 ms, max 102 ms. The one proposer whose stalls were printed had a single one above
30 ms, its first, on cold JVMs. After the first 100 entries it had one above 20 ms: 22 ms, at the
second of three snapshots, which was the first with a purge.

Two alternating rounds of 14 s, at a load average of 120 to 180, after the first 1,000 proposals:

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| Tiered JIT, appends on thread pools | 19.1, 15.2 | 40, 40 |
| C1 only | 14.2, 8.7 | 38, 45 |
| C1 only, Ratis's 1 ms append delay and logged commit index | 22.7, 10.3 | 135, 24 |
| C1 only, appends on the I/O thread | 11.5, 7.8 | 42, 18 |

Appends now run on the I/O thread, without the delay and the logged commit index. The JIT is
unchanged: C2 took 35 to 60% of a core in short runs, but no run was long enough to show its gain.
A leader uses 1 to 1.6 cores and a follower 0.6 to 1.2. A profile shows no hot method: the time is
spread over some ten threads that each entry wakes.

Ratis rolls and purges on its log thread, and all three controllers do so at the same entry. The same
system calls in a script, while the disk took 2.8 GB/s of synced writes:

| Operation | p50, ms | max, ms |
| --- | --- | --- |
| Append 2.5 KB and sync, preallocated | 2.9 | 14.5 |
| New segment, 4 MiB preallocated | 9.4 | 17.0 |
| New segment, 1 MiB preallocated (chosen) | 6.6 | 12.7 |
| Delete a preallocated 4 MiB segment | 2.7 | 4.1 |
| Delete a segment that grew by appends | 6.8 | 14.1 |

A purge deletes its segments in one go, so snapshots went from every 8,192 entries to every 4,096:
about three deletions at a time.

## Failover

A follower sleeps for a whole timeout before it checks for silence, so detection takes one to two
timeouts. They are 120 to 180 ms instead of 150 to 300.

| Fault | Pause, ms |
| --- | --- |
| Controllers alone: leader paused, successor leading for the first time | 580, 597 |
| The same run, successor that had led before | 333, 309, 318, 228 |
| Controllers alone: leader killed | 542, 1,085, 626, 506; and 2,158 when the second kill came before the first victim had started again |
| Controllers alone: leader's disk full | 321, 313 |
| 10 processors, 50,000 events/s, output gap: leader killed, paused, killed and erased | 859, 332, 600 |
| The same run: follower paused and resumed, follower erased | no gap above 90 |
| 10 processors, 20,000 events/s, load average 105: leader killed, paused, killed and erased | 529, 288, 602 |
| The same run: follower paused and resumed | no gap above 90 |

The controller-only kill and pause runs were at a load average of about 200. The first cluster run checked
5,375,000 results, none wrong or missing. It also had gaps of 1.6 to 3.1 s, unprovoked elections and
refused events, when the host was short of memory and the controllers logged pauses of their own of up
to 3.3 s. The second checked 1,250,000 results, with none wrong, missing or refused, and had no
unprovoked election after start-up. Its longest gap in acknowledgements was 724 ms.

These runs precede the warm-up of the leader path, which removed about 300 ms of class loading from a
first leadership ([library review](library-review.md)).
