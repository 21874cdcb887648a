# Connectors kept using a broker that Kafka had fenced

- **Found by:** an independent model tester (Kafka import and export).
- **Symptom:** A leader lost its links to the other broker, and Kafka replaced it. The import sent no further event in 50 and 70 s, with `/health` at 200 and a lag of 0. An export or join could stall or exit. Nothing was lost.
- **Cause:** The isolated broker answers without an error, so Kafka's clients keep it. They can also request their metadata from it.
- **Fix:** `BootstrapServers` requests the live brokers from every broker, at the start and each second. If the lists differ, those count whose broker [has the newest metadata](isolated-controller-hides-former-leader.md). If they omit a broker that still answers, `ConnectorRunner` closes the connector and starts it again at the other brokers, which never name the isolated one.
- **Rejected:** Leader epochs cannot order the lists if the isolated broker is only a coordinator. Kafka's clients have no public call that replaces their metadata.
- **Test:** `FormerLeaderCases.importsTheRecordsOfTheNewLeader` and `IsolatedBrokerCases`. `refusesThePositionOfAFormerLeader` now runs the export without this discovery, so it still shows the refusal.
- **Cost:** One connection to each broker, and one request per second on it. A start, and an exit after a Kafka error, take 2 s longer beside a broker that does not answer. The event path is unchanged.
- **Limit:** A connector that reaches only the isolated broker cannot continue. An import or join then [verifies no end offset](former-leader-outdated-end-offsets.md).
