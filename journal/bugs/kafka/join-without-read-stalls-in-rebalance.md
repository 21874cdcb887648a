# Without Read on its output, the join stalls in a rebalance

> Superseded by [The join reports what Kafka has lost, instead of guessing](../../kafka-join-lost-outcomes.md).

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** Under a light load, the start of a second process stopped the output for about 20 s. Three changes of the membership fenced five threads, against none with Read. Every event was written once.
- **Cause:** From the code: without Read, a thread waits after each commit for all open transactions of the output, and does not rejoin its group meanwhile. Kafka Streams commits nothing during a rebalance, so another thread's transaction stays open until it times out.
- **Fix:** A coordinator omits a marker only if its own metadata has no leader for the partition. So `LeaderChangeDetector` requests the leader epochs from every live broker before and after a transaction, and the thread waits only if they differ or a broker does not answer.
- **Rejected:** Waiting only for earlier transactions, or only before the next one, leaves the same cycle. The epochs of a single broker can lag behind the coordinator's.
- **Still open:** A producer that starts, as after a fencing, and one whose output has changed its leader, still wait for all open transactions. Without Read, Kafka does not show whose they are.
- **Test:** `LostMarkerCases.commitsBesideAnOpenTransactionWithoutReadPermission`, which was an expected failure. Expected failure: `SecondBrokerCases.startsBesideAnOpenTransactionWithoutReadPermission`.
- **Cost:** Without Read, two metadata requests to each broker per transaction, on one more connection per thread and broker. A broker that does not answer delays each transaction by 2 s.
