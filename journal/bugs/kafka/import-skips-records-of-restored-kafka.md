# The import skipped the new records of a restored Kafka

- **Found by:** an independent model tester (Kafka connectors).
- **Symptom:** The only broker was restored from a copy of its disk, and its topic grew past the import's offsets. The import exited 0, and 100 of 300 new events had no result.
- **Cause:** The import identified a position by offset and leader epoch. A restored controller assigns the same epochs again, so both matched.
- **Fix:** The cursor has a hash of each partition's last record. `ReplacementCheck` compares it with the log before it accepts later records, once per new connection of the consumer.
  Earlier releases ignore the new entries, so the format's number is unchanged.
- **Test:** `ImportLossCases.reportsReplacedRecordsOfTheSameLeaderEpoch` and `reportsRecordsThatAreReplacedWhileItRuns`.
- **Cost:** About 11 bytes of cursor per partition, a CRC of one record per poll and per request, and one fetch per partition after each new connection.
- **Limits, from reading the code:** Nothing is compared before the import has read a record of the partition with this release, or if Kafka has deleted or compacted that record.
  A replacement also passes if it starts after that record, among markers and aborted records.
  `ImportLossCases` has an expected failure for each. [Prefetched records](import-keeps-prefetched-records-of-restored-kafka.md) are compared too.
