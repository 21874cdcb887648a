# Processors of an interrupted removal blocked a later addition, and survived `cluster stop`

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an interrupted `--processors 3`, `--processors 6` did not return within 45 s and left three processors `unreachable`. `cluster stop` exited 0 while they ran.
- **Cause:** The added processors had the ids of the removed ones and new ports, and the old processes were taken for them. `stop` knew only the nodes of the file.
- **Fix:** A change of the processors first stops the nodes that have a pid file and are not in the file. So does `cluster stop`.
- **Test:** `PendingResizeTest.addsAProcessorWithTheIdOfARemovedOneThatStillRuns` and `stopsARemovedProcessorWithTheCluster`.
- **Cost:** None.
