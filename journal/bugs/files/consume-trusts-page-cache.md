# `consume` committed rows that a failed sync had not written

- **Found by** an independent model tester.
- **Symptom:** a thin pool was briefly full, and `consume` exited 1. The next run exited 0. After a remount, up to 3,022 of 40,000 committed rows were zeros.
- **Cause:** Linux marks pages clean after a failed write-back and keeps serving them. The next run matched those rows, wrote nothing, and so synced nothing.
- **Fix:** each opening writes the bytes after the last commit again and syncs them, and so does `--first-offset` in a directory before it commits.
  A finished state is written again before its rename. A recovery file takes unsynced rows only from a buffer that this run has written and can sync.
- **Tests:** `FailedSyncTest` counts the written bytes with JFR. Its first version counted none: JDK 25 records a positional write only while `jdk.FileRead` is enabled.
- **Cost:** a start writes the uncommitted rows twice. A recovery file that is saved at a start lacks the unsynced rows, which the cluster sends again.
