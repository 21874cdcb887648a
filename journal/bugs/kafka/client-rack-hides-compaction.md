# An import with `client.rack` skipped compacted records silently

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** Two brokers had `RackAwareReplicaSelector`, and the follower had compacted the topic before the leader. The import sent 12 of 200 events and exited with 0, also if they were written in transactions.
  Without `client.rack` it sent all 200. b1ccc64b stopped and reported the gap.
- **Cause:** The consumer read the follower. `GapInspector` found the missing offsets in the leader's log, and so took them for markers or aborted records. The join has the same check.
- **Fix:** The import's and the join's consumers ignore `client.rack`. On the same brokers, the import then sent all 200 events. The join was not run with racks.
- **Rejected:** Classifying each batch of a gap by the leader's list of aborted transactions would keep the reads local. But it changes the check for every topic, and an error there would stop a healthy connector.
- **Test:** `KafkaClientsTest.createsAnImportConsumerThatFetchesOnlyFromLeaders` and `JoinSettingsTest.fetchesOnlyFromLeaders`. Both check the consumer's settings, and use no broker.
- **Cost:** The input crosses racks whenever its leader is in another one, also for a topic without compaction. The join has no rack-aware assignment of tasks.
