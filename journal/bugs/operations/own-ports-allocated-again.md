# A resize gave new processors the ports of its own stopped nodes

- **Found by:** an independent model tester (resizing).
- **Symptom:** After a reboot had emptied the temporary directory, `cluster resize --processors` failed with "is used twice".
- **Cause:** Only the registry in the temporary directory protected the ports of a stopped cluster.
- **Fix:** The blocks in the cluster's own file are never candidates.
- **Test:** `LoopbackPlacementTest.addsProcessorsOnOtherPortsAfterTheClaimsHaveEnded`.
- **Cost:** None.
