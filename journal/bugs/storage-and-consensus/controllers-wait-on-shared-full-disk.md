# A cluster on one small full disk could not restart

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** Unconsumed results had filled a disk of 300 MiB, and later commits grew the Raft logs into the reserve. After a restart, every controller waited for 8 MiB, so no subscriber could release a result.
- **Cause:** The start required free space even if the log files had room. The second file was also created only with the second generation.
- **Fix:** A controller allocates 1 MiB for each file at its start, and waits only if it lacks them. A write that finds the disk full starts a generation in the other file, as before.
- **Tests:** `LogFilesTest.continuesInTheReservedFilesOnAFullDisk`, `ControllerDirectoryTest.needsNoFreeSpaceOnceBothLogFilesAreAllocated`.
- **Cost:** Up to 2 MiB per new controller. A snapshot that exceeds its file still needs free space, and so do the pid files and logs of `cluster start`.
