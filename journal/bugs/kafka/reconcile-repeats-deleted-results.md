# A reconciliation repeats results that Kafka has deleted

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** 1,000 results were exported after a backup, and Kafka deleted 496 of them. After the restore, `--reconcile` wrote those 496 again, without a warning.
- **Cause:** Only the topic's records show which events had a result. A restored cluster scores them at other offsets, so the position does not, and skipping by offset would lose the results of other events.
- **Fix:** Before it writes, `RetentionCheck` requires evidence that no deleted record had an offset from the subscription's position on. Either the topic has each such offset that was exported, or each partition
  has a result below that position, or starts no later than the end offset that an earlier position record has sampled. Otherwise the run is refused. The operator consumes the results, or exports them to a new topic.
- **Test:** `ExportSafetyCases.writesNoSecondResultAfterKafkaHasDeletedTheFirst`, and one `reconcilesAfterADeletion...` for each kind of evidence.
- **Cost:** A harmless deletion is refused too if it leaves no evidence: the offsets have gaps (a filter, an earlier reconciliation), a partition has no result from before the backup,
  and the position records of that time are compacted or of an earlier release. One bit of heap per offset.
- **Limits, from reading the code:** A deletion can pass if no position record shows how far the export came, as after `TOPIC.position` was deleted too. With several writers, it can pass if a shard that was ahead at the backup has lost all its records in a partition.
