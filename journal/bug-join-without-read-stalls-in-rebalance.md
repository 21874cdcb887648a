# Without Read on its output, the join stalls in a rebalance

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** Under a light load, the start of a second process stopped the output for about 20 s. Three changes of the membership fenced five threads, against none with Read. Every event was written once.
- **Cause:** From the code: without Read, a thread waits after each commit for all open transactions of the output, and does not rejoin its group meanwhile. Kafka Streams commits nothing during a rebalance, so another thread's transaction stays open until it times out.
- **Fix:** None. The wait stays, because it prevents the loss of a commit. Two changes were considered, and not tried. Waiting only for earlier transactions leaves the same cycle. Waiting only after a change of the leader epoch would trust a broker that has not yet learned of the change.
- **Test:** Expected failure: `LostMarkerCases.commitsBesideAnOpenTransactionWithoutReadPermission`, which shows the wait, without a rebalance.
- **Cost:** None.
