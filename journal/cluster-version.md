# The cluster version

## Problem

Up to 0.4.0, every upgrade stopped the cluster. The handshake required an equal protocol version, the first `OpenSession` of a new build raised the
stored format at once, and changed rules of the log were flags in `MetadataLimits`. An old replica ignores an unknown flag and diverges without an error,
because the history hash covers proposals and not state.

## Who may be counted as upgraded

| Option | Outcome |
| --- | --- |
| The command reads each node's `/metrics`, then commits | Rejected. A node that is rolled back between the two steps already serves when the version changes, and nothing orders the two events |
| Each session records its range, and the commit checks the records | Rejected. It covers no controller, and the record of a node that is down says nothing about the build that will start there. A controller's record could be arbitrarily old |
| A check in the log, which every running process answers; the last answer commits | Rejected. If the command has failed because a controller is down, that controller's return would finalize hours later |
| A check in the log, and a separate command that commits | Chosen |

A process answers whenever the check lacks its node or has a higher version for it, and the lowest answer counts. So a delayed answer of the replaced process cannot hide a rollback.
An `OpenSession` is an answer too, which makes the order exact for sources and sinks: no old process that has a session is ever overtaken. A controller must take part in Raft
before its answer can commit, so for the duration of one commit a rolled-back controller can vote and then exit. It applies nothing of the new version in either case.

The request names no version. With "the next one", a repeated call could advance twice, and with the version of the command's own build, an old command would report that nothing
is to be done. The target is the highest version that any node reports.

## What an old node may see

Stopping at the finalizing entry is not enough. A processor has no log, and a message in the new format can overtake the entry. So the handshake has each side's range and applied version,
a node sends nothing more to a peer that lacks the version which it has applied, and a node exits if a peer has applied a version that it lacks. The price is that one forgotten node of a
finalized cluster stops the nodes of a restored, earlier one; their message names it.

The design lets an older processor count as failed. With more than r in a group, a finalization would stop that group irreversibly, so the sink refuses that.

## Earlier logs

The rules for zones have no effect on members without a zone, so they needed no gate, with one exception. A sink of 0.4.0 stores the unknown fields of a request, so a newer `cluster resize`
could have put a zone into a log or snapshot that 0.4.0 applied without it. Before version 5, a member's zone is therefore dropped.

To check the rest, release 0.4.0 was changed to record what each `MetadataState` applied in 170 of its metadata and simulation tests, and this build replayed it: 877 logs with 276,652 proposals,
compared by each command's kind of outcome and by 30,316 snapshots. Six logs differed, all of a unit test that adds a sink pair outside the log. Nearly all were of version 4;
the stored clusters of `StoredDataCompatibilityTest` cover the earlier ones.

## The test

`RollingUpgradeTest` compiles a successor from patched sources, ahead of the class path. A switch in the product would have been less code, but both builds would then be able to read everything.
The stored format is the segment header and the message is `Propose`, because the event path will change sooner than those.

A refusal first had the status `FAILED_PRECONDITION`, and one for a node that was down took 30 s instead of 3. Clients take that status for another cluster's node, and try
the other sinks until their timeout. It is now `OUT_OF_RANGE`.

On three cores of a machine with a load average above 100, at 2,000 events/s, the longest output gap of a step was 397 ms (a sink's restart) and the highest latency 509 ms.
Around the finalization they were 73 and 170 ms. These figures show the machine's load more than the upgrade, and do not test the limits.

## The limits on an idle machine

One run of `RollingUpgradeTest -Dupgrade.timed=true -Dupgrade.rate=100000` on a 32-core AMD EPYC virtual machine with ext4 checked 20,509,636 results, with no violation. [The benchmarks](../docs/benchmarks.md#zones-and-upgrades) have its figures.
P5 held in every step. **P8 was missed in 2 of 53 steps, with 291 and 219 ms.** Both restarted a source directly after the other one.

A producer avoids a source for about 2 s after it reconnects, because it is still slow. So the kill of the other source brings the first request that the new JVM has ever seen.
Its class-loading log showed that in each such kill: about 125 classes and lambdas, from gRPC's deframer to the pieces, load one after another between the kill and the first result, and the code then runs interpreted.

`SourceWarmUp` runs the validation, the payload format and the pieces before the source listens. It cannot reach gRPC, the commit or the dispatch, which need [a temporary cluster](start-time.md#the-first-seconds-of-a-load).
On a busy machine at 20,000 events/s, eight immediate kills had gaps of 141 to 365 ms without it, and 144 to 319 with it. After a wait of 5 s, two kills each had 72 and 119, and 59 and 145.

On the idle machine, `experiments/upgrade/measure-restarts 100000` gave these worst latencies per kill, in one run per row:

| Sources and sinks | Immediate kills, ms | After a wait of 8 s, ms |
| --- | --- | --- |
| Heaps of 384 MiB, no caches, without the warm-up | 273, 246, 282, 227, 218 | 117 |
| The same, with it | 241, 206, 174, 197, 173 | 114 |
| Default heaps and ahead-of-time caches, without it | 351, 400, 297, 358 | 124 |

So it gains about 50 ms, and the limit is still missed in some immediate kills. **A wrong guess:** that the caches would hide the delay. That row is worse, for an unknown reason.
