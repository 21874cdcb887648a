# The join writes no prediction once every reused id has had an unscored event

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** a model's review of the fix in [bug-join-stale-served-prediction.md](join-stale-served-prediction.md), which caused it.
- **Symptom:** If ids are only reused and each has had an event without a result, as `--from latest` can cause, no labelled event has `served_prediction` until a new id is scored.
- **Cause:** A count of missing results ends only after a certain pairing in the same partition, and the counts prevent every such pairing.
- **Attempt:** End a count after a window in which as many results as events of its id arrived. Predictions resumed, but an independent model tester (Kafka connectors) then got the previous event's prediction
  from an export that lagged by one use of the id. That gives the same records as a lost result, so no rule on these records can serve both. The attempt was undone, since a wrong prediction is worse than none.
- **Fix:** None. Results would have to name their input record.
- **Test:** `JoinKnownIssueTest.pairsResultsAgainAfterEveryIdHadAnUnscoredEvent`, as an expected failure. `JoinBacklogTest.givesAResultThatLagsByOneUseOfTheIdToNoLaterEvent` rejects the attempt.
