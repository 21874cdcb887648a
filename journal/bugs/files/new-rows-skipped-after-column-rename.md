# After a job update of `columns`, `--skip-committed` dropped new rows

- **Found by:** an independent model tester (files).
- **Symptom:** An export overwrote its path with 1,100 new ids and a renamed label column. `produce` skipped 1,000 by count and exited 0.
- **Cause:** Ids were compared only if all three column names equalled those of the cursor. One check passed under the earlier names, and the other was disabled under the current ones.
- **Fix:** `KeyDigests` hashes the ids and the presence of labels under every set of columns that the input has, in one pass, so also for a pipe. `InputMatcher` skips changed rows only if the ids match, or the producer id is named. The check of the path is deleted.
- **Tests:** `SkippedRowsTest.sendsTheNewIdsAtAKnownPathAfterTheLabelColumnIsRenamed`, `ProduceHistoryTest`.
- **Cost:** After such an update, the earlier columns of each row are parsed too.
- **Rejected:** Keeping only the columns with the names of the cursor. A file whose header was renamed with the job must still resume.
