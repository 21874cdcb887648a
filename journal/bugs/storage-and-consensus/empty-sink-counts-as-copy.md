# An empty sink without controllers counted as a copy

- **Found by:** an independent model tester (review of the data path).
- **Symptom:** A sink returned with a new disk and could not reach the controllers. The source stopped copying, and 180,000 results of an idle cluster kept one copy.
- **Cause:** `BackupPolicy` counted the logged synced offset of any node that answered pings. Only a new session withdraws that offset.
- **Fix:** It counts a node only while that sends `CopyReport`s, as `HolderReplacer` does, and prefers such a sink as the supplier.
- **Test:** `RepairProgressTest.copiesTheResultsThatAnEmptySinkWithoutControllersLacks`.
- **Cost:** A source also copies the results of an intact sink that has no controllers for 1.25 s.
