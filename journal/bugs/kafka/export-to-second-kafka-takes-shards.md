# An export to a second Kafka cluster takes shards of the first

> Superseded by [An export's bindings are stored, and only explicit commands change them](../../export-bindings.md).

**Found by** an independent model tester of the clients and connectors. **Fixed while the first export runs, and open while it is stopped.**

**How it showed.** An export wrote the topic `predictions`. The same command was started with the brokers of another Kafka cluster that has such a topic.
Of the next 1,000 results, the first topic got 480 and the second none, and neither process exited.
When the first export restarted, the second took every shard and advanced the subscription, so the first topic stayed at 1,480 of 2,000 results.

**Cause.** The default subscription and the `GroupId` depend only on the topic's name, so the two processes shared the shards.
The second waited in `WriterFencing.acquireShards` for a writer limit that the first stores in the other Kafka cluster.

**Fix.** An export's heartbeat ends in Kafka's id of its position topic. A process exits, and names `--subscription`, when it reads a new heartbeat with another id
from a member that joined before it. If the last member had another id, a starting process, also with `--reconcile`, first watches the heartbeats for 5 s,
so a short pause of that member is no move. Earlier heartbeats have no id and conflict with none.

**Rejected.** Kafka's cluster id is chosen by the operator, and was the same in both clusters of this case. An id in the group's token would let both
processes advance one subscription. The first version used the id of the result topic. An independent model tester of the export showed that a running export
continues after that topic is created again, with the old id in its heartbeat, so every process that started beside it exited.

**Cost.** 16 more bytes per heartbeat, which b1ccc64b ignores. A start after a move, or after the position topic was created again, takes 5 s longer.
A move must stop the old processes first.

**What remains.** The second export still advances the subscription if it starts while the first writes no heartbeat: it is stopped, paused or cut off
for 5 s, or only reconciles. The first then exits with an error. A stop of the first export and a start of the second are also exactly the steps of a move
to a new Kafka cluster, with the same commands and stored state, so a refusal would break the move. That needs a new option.
The check also needs both exports in one group, with a topic id: it does not cover a process of b1ccc64b, brokers without topic ids,
or a position that an earlier release stored under the key `export:TOPIC`.

**Tests.** `ExportOwnerCases.keepsItsShardsBesideAnExportToAnotherKafkaCluster`, `sharesItsShardsAfterItsTopicWasCreatedAgain` and `movesToAnotherKafkaClusterAfterItHasStopped`, and `MemberTableTest`.
`ExportOwnerCases.continuesAfterAnExportToAnotherKafkaClusterRanWhileItWasStopped` is an expected failure.
