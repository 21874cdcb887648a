# A controller outside the quorum was shown as up

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** With one controller cut off from the other two only, its `/health` failed, but the sinks reported it as up and no alert fired in 90 s. One more failure would have stopped the cluster.
- **Cause:** Sinks judged a controller only by its answers to pings.
- **Fix:** Its answer says whether it is in a quorum. After 1.25 s outside that of the others, it is `unhealthy`, which the dashboard and `EcstreamNodeFailed` count as a failure.
- **Test:** `NodeObserverTest`, `ControllerRoleTest.reportsItsQuorumInAPong`.
- **Cost:** One field in `Pong`.
