# Declaring a controller lost

**Problem.** After a power loss on every machine, two controllers wait for the third. They are right to: a commit is on any two disks, and one of theirs may be an old copy.
Restarted witnesses cannot settle it, because a history mark may lack the last second. If the third machine is destroyed, the cluster stayed down until a replacement ran at its address.

**Decision.** The operator supplies the missing fact. With `cluster declare-lost`, the admission counts that controller as a blank disk, and applies the rule for three reports unchanged:
a quorum of history marks must confirm the log, and a second blank disk needs witnesses that kept running.

| Option | Result |
| --- | --- |
| Proceed after a timeout | A slow third controller beside an old copy loses commits, without anyone having decided that |
| Insert an empty report for the declared controller | All three would seem to have reported, so a start beside an admitted controller would raise no fence. The declared log could then win a later election |
| **Count it separately from the reports** | The floor is one "without the status of some controller", which always raises a fence |

| Delivery | Result |
| --- | --- |
| The admin API | Sinks serve it, and they cannot commit without the controllers |
| A controller's HTTP port | It is read-only, and any certificate may use it. The controllers would also have to run first |
| One controller passes it to the other | The declaration would outlive the second one's start |
| **An empty file beside each remaining log** | It works before and after their start. The controller deletes it and syncs the directory before it acts, so a crash can lose a declaration but never repeat one |

**Limit.** If a remaining disk is an old copy after all, and the other one lagged, commits that no mark has yet are lost. That is two failed disks, and only the declared one had the evidence.
`AdmissionTest.keepsNewCommitsWhenADeclaredControllerReturnsWithItsDisk` shows that the later commits survive its return, and `ControllerHistoryTest.admitsNoShortLogAfterADeclaration` that marks refuse an older copy.

## Why no admission rule can detect a recent snapshot

Let the controllers be A, B and C, and let T be any time at which a synced payload or a subscriber's commit still waits for its entry.

| Run | Events |
| --- | --- |
| 1 | The power fails at T, and A's disk is lost |
| 2 | B's disk is snapshotted at T. A and B then sync the entry, and it is delivered and acknowledged. The power fails before any other node syncs again. A's disk is lost, and B starts from the snapshot |

Delivery needs a witness and its partner to have the entry in memory, and no sync on a third disk. So run 2 exists, and after it each remaining disk has the same bytes as after run 1.
A rule sees only those bytes, and so decides both runs alike. It loses a commit in run 2 if it resumes. If it refuses, it breaks P1 in run 1, which is a power loss with one lost disk.
The declaration is not the cause: the two runs also exist if A starts with an empty disk.

| Option | Result |
| --- | --- |
| Write the marks more often | Shortens the interval, and leaves run 2 |
| Refuse while a source has payload beyond the log | Refuses run 1 after every power loss under load. It misses entries without payload, such as a job update |
| Order that payload again | Keeps the events, but can give them other micro-batches than the results that were already delivered |
| Refuse unless the controllers stopped cleanly | Refuses every power loss, which is the only use of the command |
| Require a lease that the marks record in advance | Run 1 has the same lease, so it is refused too |
| Sync each entry on a third disk before its delivery | Removes run 2. Every commit then waits for the slowest controller, or for a further sync on a witness while one lags |

Only the last option is a fix. It was not built, because it lengthens every commit for a case with two failed disks, which the guarantees exclude. The expected failure stays.
