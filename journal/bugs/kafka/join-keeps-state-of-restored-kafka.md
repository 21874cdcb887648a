# The join kept a state directory that was newer than a restored Kafka

- **Found by:** an independent model tester (Kafka connectors).
- **Symptom:** Kafka was restored from a backup, and a second process of the join started before the one that had owned the partition. After the first had taken over again, 300 of 800 labelled events were missing, with no message.
- **Cause:** Kafka Streams discards a store only if its offset is above the changelog's end, and the second process had reused those offsets. The sentinel of `TombstoneCheck` changed only at a deletion, so it was the same in both histories.
- **Fix:** The sentinel is replaced in each tick with a change, so such a store has its own and the changelog's, and is restored in full. The arrival store has one too, since a kill returns each store to its own last flush.
- **Test:** `JoinStateCases.discardsAStateDirectoryOfReplacedChangelogs`, and `JoinBacklogTest.replacesTheSentinelInEachTickWithAChange`.
- **Cost:** Up to 4 small changelog records per partition and tick of 250 ms, of which a join with expiring ids already wrote 2.
- **Limits, from reading the code:** A store passes if it has less than one tick of lost changes, or if its offset lies within the changelog's last tick of changes.
  `RestoredChangelogTest` has an expected failure for each.
