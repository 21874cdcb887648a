# Damage that a start found was neither logged nor counted

- **Found by:** an independent model tester (data path).
- **Symptom:** A changed byte in a stopped sink's results was repaired silently, and the file was reused.
- **Cause:** The scan skipped whatever was not an intact record.
- **Fix:** `SegmentDamage` finds the first range that is neither a record nor padding, and the start logs the file. If a later write is intact, it counts a storage failure and the file is deleted after its release. Damage of the last write is only logged, since a power loss looks the same.
- **Test:** `SegmentedLogTest.countsADamagedRecordThatAStartFinds`.
- **Cost:** A power loss during the first write to a reused segment can count one false failure.
