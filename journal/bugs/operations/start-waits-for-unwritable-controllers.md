# `cluster start` did not name the full disk of a running controller

- **Found by** an independent model tester (operator's tools), as a lead.
- **Symptom:** a controller had its log files and opened its ports, but could not write. The command waited for 3 minutes.
- **Cause:** it learned of a disk failure only from a sink's status, which has only those of sources.
- **Fix:** `/health` of a source or controller names the failure, and the command reads it there. It fails once a controller has reported one for 5 s.
- **Tests:** `ExternalNodesTest.theStartFailsIfARunningControllerCannotWrite` and `ControllerRoleTest.namesAFailedWriteAsItsFailure`.
- **Cost:** a start fails where space that was freed within 3 minutes let it succeed. The nodes of an existing cluster keep running.
