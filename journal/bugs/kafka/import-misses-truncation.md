# The import passed some losses in Kafka silently

- **Found by:** a review of this journal, and an independent model tester (clients and connectors).
- **Symptom:** A truncation went unreported below an offset from `--from`, while the import waited for a full backlog, and with more than about 250 lagging partitions.
- **Cause:** A start offset had no leader epoch. The sending thread, which can block, sampled the end offsets. Each shard's cursor held the offsets of all partitions, which left no room for the ends.
- **Fix:** An offset without an epoch gets the leader's current one, also after `--skip-deleted`. A thread of its own samples the ends, and keeps the last of each epoch. A shard's cursor has zeros for the other shards' partitions.
- **No fix exists** for records that are written and truncated between two samples, or while no import runs: the new leader's log equals one in which they were never written, and clients are not told whether an election was unclean.
- **Still open:** A broker that has not yet seen a topic's deletion can confirm the old topic id; the import then stops only at a later check.
- **Test:** `ImportLossCases.reportsATruncationBelowItsStartOffset`, `EndOffsetSamplerTest`, `TopicPositionTest.storesEveryBacklogEndOfAShard`. Expected failures: `reportsATruncationOfRecordsThatItNeverSaw` and `reportsARecreatedTopicAlthoughABrokerHasOldMetadata`, which simulates that broker's answer.
- **Cost:** None; the cursor's format is unchanged.
