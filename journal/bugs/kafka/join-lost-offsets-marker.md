# The join lost a commit of its offsets whose marker Kafka had omitted

- **Found by:** a review of [bug-join-lost-marker.md](join-lost-marker.md).
- **Symptom:** A transaction committed while the group's partition of Kafka's offsets topic had no leader. The next abort of that id discarded the committed offsets, so the join would read their records again. The offsets of a dead process stayed unstable.
- **Cause:** The join checked its markers with DescribeProducers, which needs Read on the topic, and so omitted the offsets topic.
- **Fix:** Each transactional id has a sentinel group whose id has the hash code of the application id, so Kafka stores both in one partition. A transaction commits a sentinel offset before its real ones.
  If that is unstable after the transaction's end, the marker is missing. The producer then repeats the outcome with only the sentinel offset, which decides the real offsets too. `AbandonedTransactions` does so for dead processes.
- **Rejected:** Committing the real offsets again could rewind a partition's next owner. Their own instability does not show which id must write the marker, and neither would one shared sentinel.
- **Test:** `LostMarkerCases.keepsTheJoinsGroupOffsetWhoseCommitMarkerIsLost`, which was an expected failure, `SecondBrokerCases.endsTheHangingOffsetsOfADeadProcessWithTheirOutcome` and `OffsetMarkerCheckTest`.
- **Cost:** Two more requests per commit, and one empty group per thread, which Kafka expires. Every 10 s, one process lists the ended transactions and fetches one offset per id of the join. The effect on the rate was not measured.
- **Limits:** A transaction of an earlier release has no sentinel offset. An interrupted repair aborts the commit, as in any other topic.
