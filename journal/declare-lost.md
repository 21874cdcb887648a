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
