# A resize of a stopped cluster reported a source that had not joined

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an interrupted `--sources 3` and a stop, `cluster resize DIR` exited 0 with "3 sources". The next `cluster start` failed.
- **Cause:** The saved request had no trace of an addition that the file already listed.
- **Fix:** The added ids are saved, and a stopped cluster refuses to complete the addition of a member.
- **Test:** `PendingResizeTest.refusesToCompleteAnAdditionInAStoppedCluster`.
- **Cost:** None.
