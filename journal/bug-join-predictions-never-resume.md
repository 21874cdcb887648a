# The join wrote no prediction once every reused id had had an unscored event

- **Found by:** a model's review of the fix in [bug-join-stale-served-prediction.md](bug-join-stale-served-prediction.md), which caused it.
- **Symptom:** If ids are only reused and each has had an event without a result, as `--from latest` can cause, no labelled event had `served_prediction` again.
- **Cause:** A count of missing results ended only after a certain pairing in the same partition, and the counts prevented every such pairing.
- **Fix:** When as many results as events of a stream and id arrive, its import and export are running. The count then becomes `STALLED_RESULTS`, and ends unless it changes within a window. A backlog that drains changes it, and an outage brings no result, so both keep the count.
- **Rejected:** Letting one id's results end the counts of its partition: a backlog that takes over a window would then shift predictions. Setting the count to 0 at once: the second result of a backlog would end it.
- **Test:** `JoinBacklogTest.pairsResultsAgainAfterEveryIdHadAnUnscoredEvent`, `pairsResultsAgainIfTheIdIsReusedWithinEachWindow` and `givesTheResultsOfASlowBacklogToNoLaterEvent`.
- **Cost:** Results that lag by the same number of uses of an id for a whole window have the same records as lost ones, so they are now paired wrongly (expected failure: `JoinKnownIssueTest.givesAResultThatLagsByOneUseOfTheIdToNoLaterEvent`). An id that is reused within seconds can change its count in every window, and then gets no prediction.
