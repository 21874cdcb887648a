# `cluster start` waited on a full disk without naming it

- **Found by:** an independent model tester (operator's tools), as a lead.
- **Symptom:** It printed `waiting for source-0 (unhealthy)` or `controller-0 (unreachable)`, with a timeout of 3 minutes.
- **Cause:** It read only the status code of `/health`. A controller without space for its log files opens no port, and on a full disk its log line is lost too.
- **Fix:** The command starts the other nodes, and then applies the controller's own condition. It also fails once the only unhealthy nodes are sources that have reported a full or failing disk for 5 s.
  The nodes of an existing cluster keep running, so results can be consumed. `cluster status --wait` still waits.
- **Tests:** `ExternalNodesTest.theStartFailsIfOnlyTheDiskOfASourceIsPending` and `theStartFailsIfAControllerLacksSpaceForItsLog`.
- **Cost:** A start fails where space that was freed within 3 minutes let it succeed.
