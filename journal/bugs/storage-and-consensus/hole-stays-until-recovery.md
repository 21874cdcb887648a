# A truncation during a write left a file without a header

- **Found by:** an independent model tester, whose stress test of rotations once met such a file. That run was not repeated; this cause was found in the code.
- **Symptom:** The output held zeros and then uncommitted rows. A second rotation archived it, and those rows were written again.
- **Cause:** Only the recovery cut off the hole. It follows a commit and a call to the cluster, and after SIGTERM it waits for the next run.
- **Fix:** The write that finds the hole cuts it off. The recovery still does so after a kill between the two calls.
- **Test:** `RotationRaceTest.leavesNoHoleForTheNextRotationToArchive`.
- **Cost:** None.
