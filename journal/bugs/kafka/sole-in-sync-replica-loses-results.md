# Released results could vanish under `min.insync.replicas=1`

- **Found by:** an independent model tester, by reading.
- **Symptom:** Not reproduced with a power loss. If the in-sync replicas shrink to the leader, it acknowledges alone, and the export releases the results. After a power loss Kafka elects it again, and the others truncate to its log.
- **Cause:** `acks=all` means every replica that is in sync, and no command read the minimum of those.
- **Fix:** The commands refuse a replicated topic that they write unless its minimum is 2 or more, and create their own topics with 2. `--allow-unclean-election` accepts the risk.
- **Test:** `SecondBrokerTest.refusesToWriteAReplicatedTopicThatOneReplicaCanAcknowledge`. The fault tests that stop one of two replicas pass the option.
- **Cost:** Kafka's default is 1, so many existing topics are refused until they are changed. A topic with two replicas accepts no write while either is down.
- **Rejected:** Releasing a result only once a follower has it. That follower can leave the in-sync set later, and then truncates to the leader's shorter log.
