# A running `consume` missed a restore if its file was rotated meanwhile

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (clients).
- **Symptom:** The cluster was restored from offset 150 to 100, and the output was renamed, or copied and truncated, while the nodes were stopped. The archive kept the discarded offsets 100 to 149,
  and the new file had other results at those offsets, with no message. Without the rotation, `consume` exited 1 and named the restore.
- **Cause:** After a rotation, it opened a new subscriber without a history token.
- **Fix:** It passes the token of the previous subscriber. A new process still starts at the restored position, which is the documented procedure.
- **Test:** `ConsumeRestoreTest`.
- **Cost:** None.
