# The import stopped after ordinary retention of a transactional topic

- **Found by:** an independent model tester, in the fix for a compacted last record.
- **Symptom:** The import exited 1 and advised `--skip-deleted`, although Kafka had deleted only imported records.
- **Cause:** The check asked whether the offset before the position was deleted. Markers and aborted records can lie between the last record and that position.
- **Fix:** A deleted last record is accepted if the log has no committed record below the position.
- **Test:** `ImportReplacementTest.continuesIfKafkaHasDeletedItsLastRecordButNotThatRecordsMarker`.
