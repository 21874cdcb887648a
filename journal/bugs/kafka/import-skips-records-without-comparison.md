# The import skipped records of a restored Kafka if the compared record was gone

- **Found by:** an independent model tester, by reading.
- **Symptom:** The import exited 0 after a restore, although the log had unread records below its offset. Either Kafka had compacted the compared offset, or the import had started at the start of an empty log and had nothing to compare.
- **Cause:** [`ReplacementCheck`](import-skips-records-of-restored-kafka.md) passed whenever it found no record.
- **Fix:** The import stops if the compared record is gone and the log still starts below its offset. A start after a deleted record stores that fact, and any record at that offset is a replacement.
- **Test:** `ImportReplacementTest.refusesToContinueIfKafkaHasCompactedTheComparedRecord` and `reportsARecordInPlaceOfADeletedOneBelowItsStartOffset`.
- **Cost:** An import of a compacted topic can stop after a restart without a loss, and then needs `--skip-deleted`.
- **Open:** If the restored log starts exactly at the import's offset, no retained record is skipped, but the deletion of unread ones is not reported; `ImportReplacementTest.reportsUnreadRecordsOfARestoredLogThatStartsAtItsOffset` is an expected failure.
  Every partition that was idle for its retention time has the same log, so a refusal would stop ordinary imports at each reconnection. It was not made.
  From the code, a replacement also passes if it starts after the compared record, among markers and aborted records.
