# The import missed records after two unclean elections

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** Two replicas led a partition in turn, each by an unclean election. The import continued at its offset in the first one's log, and skipped 50 events without a report.
- **Cause:** Kafka's consumer asks the leader for the end of its position's epoch. A leader that never had that epoch answers with the end of an earlier one, and the consumer compares only the offsets.
- **Fix:** Whenever the epoch of the polled records changes, the import and the join ask for the previous epoch, and report a loss if the leader lacks it. A log omits epochs without records, so the cursor marks the offsets whose epoch is that of a record.
- **Test:** `ImportLossCases.reportsALongerLogThatLacksTheEpochOfItsLastRecord` and `acceptsALogThatOmitsALeaderEpochWithoutRecords`. `LostMarkerCases.continuesAnImportAfterItsBootstrapServerHasFailed` covers a failed bootstrap server, which the checks of unread and of exported records also needed at first.
- **Cost:** The consumer's own warning of a truncation is off, since each check would cause it (`logsNoTruncationAfterACleanChangeOfTheLeader`). One short-lived consumer per partition and change of its leader, which starts at the new leader since the bootstrap server may have failed, and about 8 bytes per partition in a cursor. A compacted topic is not checked, nor a cursor of an earlier release before its next record.
