# The check for compacted records read a follower

- **Found by:** a review of `GapInspector` against Kafka 4.4's source.
- **Symptom:** After a preferred election, the check kept fetching from the former leader. Each replica compacts by itself, so that follower could still have a record that the consumer had missed at the leader.
  The gap would then pass as a transaction marker. That loss was not reproduced.
- **Cause:** The check kept its cached leader until a fetch failed, and from version 11 of Fetch a follower serves consumers.
- **Fix:** `BatchFetcher` uses version 10, which only a leader serves. It names the topic instead of its id, which the import and the join verify separately.
- **Test:** `SecondBrokerCases.inspectsNoGapAtAFormerLeaderThatIsNowAFollower`.
- **Cost:** One retry after 100 ms per change of a leader.
- **Limit, from the code:** Across a change of the leader, the consumer and the check can still read different replicas. For `client.rack`, see [bug-client-rack-hides-compaction.md](client-rack-hides-compaction.md).
