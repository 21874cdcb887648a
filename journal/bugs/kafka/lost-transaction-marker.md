# Aborted results became visible after a partition had no leader

- **Found by:** an independent model tester (Kafka).
- **Symptom:** After the only replica was down for 75 s, `read_committed` consumers got 162 and 257 results twice.
- **Cause:** Kafka 4.4.0 skips the marker for a partition without a leader (KAFKA-20734), and the next marker of that transactional id decides the open records.
- **Fix:** After the fencing, a writer waits until no fenced id has an open transaction. It ends a hanging one by a transaction of the same id with one tombstone. `Admin.abortTransaction` was rejected: it needs rights on the whole Kafka cluster, and a commit marker can be the lost one, so that an abort would lose results. The position gives the outcome. If it hangs too, or shows only some of the records as committed, the export asks for `--reconcile`, which commits the records and then compares by content. Without Read on the topic, the export waits for every open transaction, and fails after the transaction timeout and 30 s.
- **Still open:** a lost commit marker loses its records if the very next marker of that id on that partition is an abort, in the cases that [bug-aborted-committed-results.md](aborted-committed-results.md) leaves. The repair's own wait without Read has no test.
- **Test:** `LostMarkerCases`, with two brokers. Expected failure: `keepsCommittedResultsIfTheFirstTransactionAfterTheOutageIsAborted`.
- **Cost:** Four more requests for offsets per start or rebalance, which now needs a leader for every partition. A committed repair leaves a tombstone in the topic.
