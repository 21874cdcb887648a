# `cluster status --wait` exited 0 beside a stopped node

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A controller died while the command waited for another node. The exit code was 0, so a rolling restart would have continued.
- **Cause:** A node that had answered once was not queried again.
- **Fix:** The wait ends only with a round of queries that covers every node. `cluster start` shares the method.
- **Test:** `ExternalNodesTest.theWaitFailsForANodeThatStopsAfterItsFirstAnswer`.
- **Cost:** One more round of queries.
