# An import named the leader when it could not reach a follower

- **Found by:** a review of [the verification of end offsets](former-leader-outdated-end-offsets.md).
- **Symptom:** An import that reached the leader but not a live follower exited with "broker LEADER has not answered for a minute".
- **Cause:** `BrokerProbe` counted an end offset that could not be verified as no answer of the leader, and the verification's own message named no broker.
- **Fix:** The verification names the replicas that do not answer, and the probe exits with that message.
- **Rejected:** Waiting indefinitely. An import exits after a minute without any other broker that it needs. Without verified end offsets it would also miss a truncation of unread records, and could keep reading an isolated former leader.
- **Test:** `BrokerProbeTest` and `SecondBrokerCases.namesAnUnreachableFollower`.
- **Cost:** None.
