# The import stops if deleted records return below its start offset (open)

- **Found by:** an independent model tester.
- **Symptom:** Records were deleted with `DeleteRecords`, an import started at the start of the log, and the broker was killed within 60 s, before it had stored that start. The import, which had read no record of the partition, then exited 1 at every start. Commit 205fe471 continued.
- **Cause:** [Any record in place of the deleted one counts as a replacement](import-skips-records-without-comparison.md).
- **Test:** `ImportReplacementTest.continuesIfADeletedRecordBelowItsStartOffsetReturns`, an expected failure.
- **Why it is open:** The import has never seen the deleted record. That test and `reportsARecordInPlaceOfADeletedOneBelowItsStartOffset` give it the same offsets and leader epochs, and in the second an unread record would be lost.
  The stop loses nothing, and `--skip-deleted` continues, so the earlier fix stays.
- **Rejected, without an attempt:** Comparing the record's timestamp with the start of the import. Producers choose timestamps, so a backfill into a restored Kafka would be skipped silently.
