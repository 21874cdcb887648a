# Forming a cluster needs a marker

**Problem.** Three empty controllers always formed a new cluster. So every start that missed the data served as an empty cluster under the old id:
[a linked directory](bugs/operations/linked-directory-starts-empty.md), [a linked file](bugs/operations/linked-file-starts-empty.md), or unmounted volumes.
Two checks of paths covered half of the links, and two expected failures showed that no check of a path can cover the rest.

**Decision.** Creation is explicit. `cluster format`, or the `cluster start` that writes a new `cluster.yaml`, stores a marker, and the path checks are deleted.

| Option | Result |
| --- | --- |
| A marker file beside the log | Its deletion and the log's first term are two writes. A crash between them leaves a marker that can be used twice, or none |
| An empty log with term 1 as the marker | One write, and no new field. But two replacement disks that are formatted by mistake would no longer count as lost, and the remaining log would be admitted on history marks alone (`FormationTest.countsFormattedReplacementDisksAsLostDisks`) |
| **A field of a log record with term 0** | The record that stores the first term has no marker, so one synced write consumes it. The disk still counts as blank |

| Formatted disks needed | Result |
| --- | --- |
| One | One mistaken command beside two unmounted volumes starts an empty cluster |
| Three | The loss of one disk during the first start needs an operator, unlike at any later time |
| **Two** | A commit is on two disks, so one of any two would have it |

**A wrong guess.** A refused start still writes blank log files, so "the directory is not empty" cannot be the test for data. `cluster format` refuses a log with an entry, a log of another cluster, and the subdirectories of 0.2.0 and 0.3.0.

**A changed test.** Formatting creates the second log file, as a real start always has. The 1 MiB of `x` in `RaftConsensusTest.keepsTheLogThroughAFullDiskAndAPowerLossOnEveryController`
was then compressed into it, and the full disk failed no write. The entry is now 1 MiB of random digits.

**Limit.** `cluster start DIR --job FILE` on an unmounted `DIR` finds no `cluster.yaml`, and creates another cluster, with a new id and new ports.
