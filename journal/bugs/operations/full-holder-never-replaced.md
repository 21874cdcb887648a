# A running holder that could not write was never replaced

- **Found by:** an independent model tester (data path).
- **Symptom:** A holder with an empty, full disk fetched 8 GB in 20 s for 6.6 MB of payload, and no other node took the copy. The next disk failure lost the events.
- **Cause:** `HolderReplacer` counted every holder that answered pings, and `PayloadRepair` requested a record again as soon as its append failed.
- **Fix:** A holder counts only while it reports that it follows the controllers and that its repair is not blocked by a full, failing or hung disk. It requests nothing while its log is not writable, and one record per timeout while blocked.
- **Test:** `RepairProgressTest.replacesARunningHolderThatCannotRepairItself`.
- **Cost:** A holder that is cut off from the controllers for over 1.25 s causes a third copy of its retained payload.
