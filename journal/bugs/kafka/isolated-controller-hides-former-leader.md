# With ACLs, the connectors kept an isolated broker that was also the controller

- **Found by:** an independent model tester (review of the isolated broker's fix).
- **Symptom:** Three nodes were brokers and controllers, and the connectors had only the documented permissions. The node with the active controller was partitioned from the others. The import sent no further event in 70 s, with `/health` at 200. With another node partitioned, it continued. Nothing was lost.
- **Cause:** The [discovery](former-leader-stalls-import.md) took a refused `DescribeQuorum` as proof that a broker reaches the controller. A controller checks the permission before its leadership, so the node's own, replaced controller refused it too.
- **Fix:** `BrokerPoller.findCurrentBrokers` compares the brokers' offsets in Kafka's metadata log, which `ApiVersions` reports as the epoch of the features, without any permission. A broker is current if it reaches the highest offset within 2 s. The record that fences a broker is above that broker's offset.
- **Test:** `IsolatedBrokerCases.importsWithoutAFormerLeaderThatForwardsRequests`.
- **Cost:** While the lists of live brokers differ, up to 10 requests per second to a lagging broker. The controller gets none.
