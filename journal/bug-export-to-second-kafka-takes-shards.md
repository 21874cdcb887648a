# An export to a second Kafka cluster takes shards of the first

**Found by** an independent model tester of the clients and connectors. **Open.**

**How it showed.** An export wrote the topic `predictions`. The same command was started with the brokers of another Kafka cluster that has such a topic.
Of the next 1,000 results, the first topic got 480 and the second none, and neither process exited.

**Cause.** The default subscription and the `GroupId` depend only on the topic's name, so the two processes share the shards.
The second waits in `WriterFencing.acquireShards` for a writer limit that the first stores in the other Kafka cluster.
The subscription's position stays at that of the unwritten shards, so their results are retained while both run.
If the first export stops, as for a restart, the second takes every shard and advances the subscription. The first topic then stayed at 1,480 of 2,000 results:
its export exited with "another consumer has advanced the subscription", and `--reconcile` continued without them.

**Why it is open.** No fix was attempted. Kafka's cluster id in the group's token would let both processes advance one subscription, so that either could
fail with results missing. A fix must store the owning Kafka cluster in this cluster, which is a new stored format.
Each export can be given its own `--subscription`.

**Test.** `ExportOwnerCases.keepsItsShardsBesideAnExportToAnotherKafkaCluster`, an expected failure.
