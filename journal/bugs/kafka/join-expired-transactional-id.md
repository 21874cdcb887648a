# An expired transactional id stops the join

- **Found by:** an independent model tester (clients and Kafka connectors).
- **Symptom:** A thread of the join commits nothing for `transactional.id.expiration.ms` (7 days; 8 and 10 s in the runs). If its next transaction has only offsets, as for a tombstone, the join exits 1 with "Unexpected error in TxnOffsetCommitResponse".
- **Cause:** Kafka's producer reports the error of that request only as text, so Kafka Streams does not treat it as a fencing. [The earlier fix](expired-transactional-id.md) covered only the import and the export.
- **Fix:** The producer [reports that failure as a fencing](join-exits-on-failed-commit.md). Kafka Streams then discards the uncommitted transaction, and continues at the committed offsets with a new producer.
- **Test:** `ExpiredTransactionalIdCases.continuesAJoinAfterItsTransactionalIdHasExpired`. It shows the bug only if Kafka Streams gives the input task its own thread.
- **Cost:** One rebalance per expiry.
