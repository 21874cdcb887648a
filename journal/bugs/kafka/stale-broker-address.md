# Takeovers waited for a broker that Kafka had replaced

- **Found by:** an independent model tester (review of the clients and Kafka connectors).
- **Symptom:** One of three brokers was paused, and it was not the `--bootstrap-server`. From about a minute later, six of eight takeovers of an export in two runs took 6 to 15 s, against at most 1.4 s for exports that started after the pause. Nothing was lost or repeated.
- **Cause:** [An earlier fix](bootstrap-broker-failure.md) read the brokers' addresses once. Each later client could try the failed broker first, and waited for its timeout.
- **Fix:** The addresses are the configured ones and those of the brokers that Kafka currently lists, refreshed every second. That also adds a broker that starts later. The takeovers took 1.5 to 2.1 s on an overloaded machine. A configured address had the same effect, so it is omitted while Kafka lists its broker as fenced. That needs Kafka 4.0, and an address that resolves to the advertised one.
- **Still open:** With the paused broker among the configured ones, the first takeover took 11.8 s in one run. An exit in another run had [a separate cause](export-exits-beside-hung-leader.md).
- **Test:** `BootstrapFailureCases.addsAStartedBrokerAndRemovesAStoppedOne` and `omitsAConfiguredBrokerWhileItIsFenced`.
- **Cost:** One administrative client per running command, and one `DescribeCluster` request per second.
