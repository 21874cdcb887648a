# An offset without a history token is verified against the lineage

> Since [a later bug](bugs/clients/stored-offset-without-token.md), the last commit counts only for a running subscriber.

**Problem.** After a restore to offset 100, a subscriber that opened at its stored offset 200 without a token [skipped 100 new results](bugs/storage-and-consensus/restore-skips-results-silently.md), and its commit released them.
The cluster cannot know that it was restored: a restore removes every trace of the discarded history, and each controller that first leads starts a segment of the lineage, after a restart too.

**What the cluster does know.** Two histories can diverge only at the first offset S of a segment. A subscriber that opens at N skips the results from the subscription's position up to N. Let C be the subscription's last commit.

- If N is not past the position, nothing unconsumed is skipped.
- If S is below C, the subscription's reader has committed results that follow S, so it has been reading this history.
- If S is N or more, both histories have the same results below N.

That leaves a segment that starts at or after C and below N. A restore always creates one, because a backup's position is at most its end. The cluster's first segment does not count, since no history precedes it.

| Option | Refuses wrongly |
| --- | --- |
| Refuse every offset past the position without a token | Every such program that crashes between its write and its commit |
| Refuse if the cluster has more than one segment | The same, in every cluster that was ever restarted |
| Have the operator mark a restore | Nothing, but it misses the restore of an operator who omits that step |
| **Refuse if a segment starts between C and N** | Only a program that has read across a controller's start, and crashes before it commits past that. Chosen |

The last case has the same files and the same request as a restore, so no rule can accept it. A stop of the whole cluster is not such a case: the next segment starts at the end of the order, at or after every stored offset.

**A wrong guess.** The first version assumed that a new cluster has one segment. A test's cluster changed its leader four times before its first event, so an offset without a token was refused at random in a cluster that had never stopped.
A restore also restarts every source and sink, which the sessions record. So the rule applies only once a session has ended. Marking each segment as a failover or a start would refuse still less, but changes the log and the snapshot.

A token moves C to its own end. `seek` says that the offset continues nothing, and disables the rule. A commit without a token gets the same rule, unless its connection has opened the subscription:
a restore closes every connection, and a program without tokens must be able to commit what it reads across a failover.

**Limit.** A commit on a connection that has opened the subscription is not verified without its token. And the second point assumes that the last commit was this program's. If the subscription was created again after the restore, or another reader has advanced it past S, only the token detects the restore.

**Tests.** `LineageTest`, `test_restore.py`, and `ConsumeRestoreTest` for gRPC calls. The simulated subscribers now keep their tokens through every fault.

## Review

No small rule closes the limit, so the clients' manual states it, and `ConsumeRestoreTest` asserts it for a commit on an open connection and for an offset after another reader's commit.

| Case | Why the cluster cannot tell |
| --- | --- |
| Another reader has committed past the restore | A commit does not say who made it. The requests are those of one program that crashed between a write and its commit |
| The subscription was created again past the restore | Verifying from offset 0 until its first commit would need a new field of the subscription. It would refuse each such crash in a cluster that has ever restarted, and still miss a stored offset that is not past the position |
| A commit on a connection that has opened the subscription | The sink has sent those results on that connection, and cannot know whether the program dropped them as already stored |
