# Two copies of results on one host released the payload

- **Found by:** an independent model tester (review of the data path); reproduced on the replicated state, not on processes.
- **Symptom:** A source copies the results of the sink on another host. If that sink then restarts with an empty disk, the source and the sink on
  its own host are the two copies, and the checkpoint released the payload. One disk then held the only results.
- **Cause:** Only the choice of the copying source considered hosts. `SyncedOffsets` took the second highest offset of any nodes.
- **Fix:** The checkpoint needs two nodes on different hosts, by the rule that `CopyCounter` already used. The two sinks of a pair always count, since the
  guarantees require different hosts for them. The rule is a field of each proposal's limits, so stored proposals keep their effect.
- **Test:** `MemberChangesTest.releasesPayloadOnlyOnceTwoHostsHaveSyncedTheResults`, and the two tests after it.
- **Cost:** In that case the payload is retained until another host has the results.
