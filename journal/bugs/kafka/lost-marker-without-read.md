# Without Read on its topic, a connector lost a commit whose marker Kafka had omitted

- **Found by:** a review of the known issues.
- **Symptom:** An export committed while its partition had no leader, and was killed in its next transaction. Its restart warned and exited 0, and the topic had 20 of 30 results. The join's producer lost a commit in the same way.
- **Cause:** Both checks for [a lost marker](lost-transaction-marker.md) needed Read, and were skipped without it.
- **Fix:** Without Read, a writer begins no transaction until the topic's last stable offsets have passed its previous one, which needs only Describe. After `transaction.timeout.ms` and 30 s, it exits and asks for Read, with which a restart repairs the transaction. The same run then had all 30 results.
  Such an export stores no stable offsets. An export whose position has them refuses to start after a change of a leader if it has lost Read.
- **Rejected:** Requiring Read at every start, which would stop each connector that has the ACLs of an earlier release.
- **Test:** `ReadPermissionCases`. `LostMarkerCases.keepsACommitOfTheJoinsProducerWithoutReadPermission` was an expected failure; it now expects the refusal, and then the same records after a start with Read.
- **Cost:** One request per start or rebalance of an export. Without Read, at least three per transaction, and each writer waits for the open transactions of the topic's other writers; the effect on the rate was not measured.
  A lost commit marker, which the next commit used to replace, then stops the connector, as does another program's transaction of over 90 s.
