# After a restore, `consume` dropped the rows that an archive lacked

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (sinks and subscribers).
- **Symptom:** The output was copied at offset 100 and truncated at 200, and the cluster was restored to position 150. The next run continued at 150 and exited 0, so offsets 100 to 149 were in no file.
  After a truncation without a copy, it saved no recent rows and reported nothing.
- **Cause:** A position below the recorded commit made `consume` ignore its whole state file, although the restore had discarded only the rows from that position on.
- **Fix:** It ignores the state only if no row is below the position. Otherwise the rotation is completed as usual, except that rows from the position on are neither restored nor skipped.
- **Test:** `RotationRecoveryTest.restoresOnlyTheRowsBelowThePositionOfARestoredCluster` and `savesTheRecentRowsOfATruncatedFileAfterARestoreOfTheCluster`.
- **Cost:** An output that is truncated without a copy after a restore makes `consume` exit 1 once, as at any other time. The saved recent rows include the discarded ones.
