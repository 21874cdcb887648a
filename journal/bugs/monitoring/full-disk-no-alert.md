# A full disk raised no alert

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** `EcstreamDiskFailing` did not fire for a source or sink whose disk had only the reserve left.
- **Cause:** The rule used only failed operations, and a log checks the free space before it writes.
- **Fix:** The gauge `ecstream_storage_full`, which the rule includes.
- **Test:** `SegmentedLogTest.exportsWhetherTheDiskIsFull`, `AlertRulesTest`.
- **Cost:** None.
