# A backup omitted the request of an interrupted resize

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After a restore, `cluster resize` without options exited 0 and kept the nodes that were to be removed.
- **Cause:** The request was in `run/`, which the documented backup excludes.
- **Fix:** It is beside `cluster.yaml`. No release stored it in `run/`.
- **Test:** `PendingResizeTest.completesARequestAfterTheRestoreOfABackup`.
- **Cost:** None.
