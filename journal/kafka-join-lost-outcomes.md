# The join reports what Kafka has lost, instead of guessing

## Lost markers

Kafka 4.4.0 omits the marker of a transaction that ends while a partition has no leader (KAFKA-20734). The join [repairs that](bugs/kafka/join-lost-marker.md) with an empty
transaction of the same id and outcome. It must initialize the id first, which erases the outcome at the coordinator. Two cases then silently counted a commit as an abort.

| Case | Now |
| --- | --- |
| A kill between the initialization and the repair | Fixed. The outcome is stored in the topic `APPLICATION_ID-inputs` first, and deleted after the repair |
| The id's transaction is ongoing at the start, and its marker is lost afterwards; or another program has initialized the id | The join exits, since the commit can have been in flight. It waits for every partition's leader before it initializes, so an ordinary restart during an outage does not meet this |
| A kill during the repair's own transaction | Kafka aborts that transaction, and its marker aborts the committed records. The stored outcome shows this, and the join exits |

No client can fix the last two. Kafka has no request that writes only a commit marker, and any transaction can time out. It also keeps no outcome but the last.
Waiting for an ongoing transaction to time out would close most of the second case, but would add up to 20 s to every restart after a kill.
`--skip-deleted` accepts the loss. The fix is a broker without the defect.

Kafka replaces a producer id whose epoch is exhausted. A marker that is lost in that transaction can no longer be written by the id, so a running join exits and names it.

## Read permission

Without Read on a topic, Kafka does not show whose transactions are open. `LeaderChangeDetector` polled every broker twice per transaction to
[avoid waiting for all of them](bugs/kafka/join-without-read-stalls-in-rebalance.md), and a starting producer still had to wait. The join now refuses to start without Read, and both paths are deleted.

## A restored Kafka

A restored changelog reuses offsets, so Kafka Streams applies another history's records to a local store. The [sentinel](bugs/kafka/join-keeps-state-of-restored-kafka.md) detects that
unless the store is within one tick of 250 ms of the backup or of the changelog's end.

| Option | Why it is no fix |
| --- | --- |
| A sentinel per record | Doubles the changelog's records. A store whose offset equals the changelog's end still gets no record that could show the difference |
| A hash of the history under one key | The changelog's later records overwrite it |
| Comparing topic ids or leader epochs | A restore keeps both |
| Restoring every store at every start | Reads a whole window, 42 GB per hour at 30,000 events/s, after each kill |

So the manual says to delete the state directories after a restore. `RestoredChangelogTest` fixes the extent of the check.

## A replaced producer id after a restart

Only the running producer knew its former producer id, so a restarted join ignored that id's open transaction, which blocked the partition's readers. Each producer now stores its producer id in `APPLICATION_ID-inputs`
before its first transaction under it, which is one record per start or 32,767 transactions. A restart compares the open transactions with the stored id, and `AbandonedTransactions` does so for the ids that no process uses any more.

Reporting every open transaction that no coordinator lists would need no state. It was rejected, because Kafka also omits the ids of other programs that the join may not describe.

One run raised an id's epoch to 32,766 on a real broker, which took 111 s, and lost the marker of its next commit. Kafka replaced the producer id, and the running producer, a restarted one and `AbandonedTransactions` each named the transaction.
`JoinLostMarkerTest` stores another id instead. The same refusal for pending offsets has not been run; before, the repair would have repeated for ever.
