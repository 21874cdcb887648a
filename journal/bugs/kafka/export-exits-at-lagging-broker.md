# An export exited at its first start beside a lagging broker

- **Found by:** an independent model tester (Kafka connectors), from a test that failed in some runs.
- **Symptom:** One of two brokers got Kafka's metadata 1 s late, and two exports started together. In 2 of 4 rounds one exited, with an empty message or the advice to create `TOPIC.position`. Nothing was lost.
- **Cause:** Kafka's controller confirms a new topic before the brokers list it. An administrative client asks any broker, and does not retry an unknown topic. A join could likewise describe the repartition topic that another process had just created.
- **Fix:** `TopicPropagation` waits until each broker that answers lists the topic, for up to `default.api.timeout.ms`. A topic that the user names must still be listed when the command starts.
- **Test:** `IsolatedBrokerCases.exportsAfterEachBrokerListsThePositionTopic`. `PartitionedBrokers` had the same race, and now waits for both brokers after each creation and reassignment.
- **Cost:** One connection and one request to each broker at the start of an export or join, which takes 2 s longer beside a live broker that does not answer.
