# The join dropped labels at a former leader's end offset

- **Found by:** an independent model tester (review of the Kafka fixes), from the code.
- **Symptom:** The leader of the events topic could not reach Kafka's controller, and was replaced. An event, its result and its label were then written. The join counted the label in `unmatched_labels`, and wrote nothing. That run had `metadata.max.age.ms=300000`; with the join's 5 s, the clients reached the other broker in time in two of two runs. `--until-end`, `--from latest` and the lag used the same offsets.
- **Cause:** A former leader lists its old end offset without an error. The join had committed that offset, so it released its barriers and expired the label before it had read the event.
- **Fix:** `LeaderVerifyingAdmin` returns an end offset only if every live replica answers afterwards, and no broker has a higher leader epoch. Otherwise it retries for a minute.
- **Test:** `IsolatedBrokerCases.listsNoEndOffsetOfAFormerLeader` and `joinsTheEventsOfTheNewLeader`. `importsUntilTheEndOfTheNewLeader` can pass without the fix, since a new client selects a random broker.
- **Cost:** One metadata request to each broker per request for end offsets, a few per second. An import or join must now reach each live replica of its inputs, not only the leader. If it cannot reach a live follower, an import starts no shard, and exits after a minute with a message that [names it](import-blames-leader-for-follower.md); a join applies no label. After a follower fails, the join applies no label until Kafka has fenced it, which takes 9 s.
