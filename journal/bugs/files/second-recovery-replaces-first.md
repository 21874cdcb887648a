# A second recovery file destroyed the first

- **Found by** an independent model tester.
- **Symptom:** after two deletions of the open file, the only copy of the first 1,000 committed rows was gone.
- **Cause:** `RecoveryFile` deleted a fixed name before it wrote.
- **Fix:** it writes a temporary file, and renames it to the first name that is free or has the same bytes. A name with the first offset would not do, because a restore reuses offsets.
- **Test:** `ChangedFileTest.keepsTheRowsOfAnEarlierRecoveryAndSavesTheSameRowsOnce`.
- **Cost:** the operator deletes the files, of up to 56 MiB each.
