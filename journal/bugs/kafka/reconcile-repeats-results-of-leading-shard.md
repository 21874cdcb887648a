# A reconciliation repeated deleted results of a leading shard

- **Found by:** an independent model tester. The case of the deleted position was read.
- **Symptom:** One of two exports lagged at the backup, and Kafka deleted only older records. `--reconcile` exited 0, and wrote 100 results again. It did so too if `TOPIC.position` had been deleted with the results.
- **Cause:** [`RetentionCheck`](reconcile-repeats-deleted-results.md) required evidence only of the shards that still had a later result in the partition. Without a position, it took the last retained result for the last exported one, and it ignored positions without a result.
- **Fix:** With several or unknown writers, each shard that has an unmatched result needs its own evidence in that result's partition, or in every partition if a retained result shows that partitions were added. Without any position, every deletion needs evidence.
- **Test:** `ExportReconciliationTest.needsEvidenceOfADeletionForEachShardThatItWrites` and `writesNoSecondResultAfterKafkaHasDeletedTheFirstAndThePosition`.
- **Cost:** One more pass over the unconsumed results after a deletion, and more refusals of harmless deletions.
- **Rejected:** Writing no result below its shard's commit. A shard can be ahead of its commit, and results that Kafka has truncated would no longer be written again.
- **Limit, from the code:** An addition of partitions goes unnoticed if Kafka has deleted every result that it moved. The stream's former partition then needs only the evidence of any shard.
