# `cluster start` failed for a removed node that had not exited yet

- **Found by:** an independent model tester. `MemberResizeTest` had failed now and then, and a6f1b9fd made it accept removed sinks in the error.
- **Symptom:** After an interrupted removal, `cluster.yaml` still lists the removed nodes. `cluster start` normally succeeds then. If one of them was slower to exit than a sink was to become healthy, it failed with `[sink-0] are in cluster.yaml, but are no members`.
- **Cause:** The wait took every unhealthy node that a sink does not list for one that was never added, and would wait forever. A removed node is not listed either, but exits by itself.
- **Fix:** `/status` has `removed_ids`, and the wait continues for those nodes until they exit.
- **Tests:** `ExternalNodesTest.theWaitReportsOnlyTheUnhealthyNodesThatWereNeverMembers` failed before the fix. `MemberResizeTest` expects exactly `[source-9]` again.
- **Failed attempt:** Adding the removed ids to `listKnownNodeIds` made `cluster resize` wait for them to disappear.
