# A controller exited when a log file was deleted

- **Found by:** an independent model tester, who compared the fault tests with those of 0.3.0. `refillsADeletedLogDirectoryWhileIdle` had been deleted with Ratis (02e9f9e7), and its successor expected an exit.
- **Symptom:** 0.3.0 refilled a deleted log while it ran. The new core exited, and under `cluster start` the cluster then had two controllers until an operator noticed.
- **Cause:** The Raft log took the storage layer's rule that any lost file stops the node. A source needs that, because its records are only on disk. A controller has its whole log in memory.
- **Fix:** A write to a deleted file is an ordinary failed write, which confirms nothing and is followed by a record of the whole state in a new file. While idle, `DiskWatcher` requests that record. A lost directory or lock, and a replaced or truncated file, still stop the node, because something else then writes there.
- **Tests:** `ControllerProcessTest.anIdleControllerRewritesItsDeletedLogFilesWhileItRuns` and `RaftFileFaultTest.acknowledgesNoEntryInADeletedFileAndResumesWithoutARestart`. Both failed before the fix.
- **Cost:** After a deletion under load, that controller does not vote for 200 ms.
