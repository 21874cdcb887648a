# The join gave an event an earlier event's prediction

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester of edge cases.
- **Symptom:** After the export was down for over two windows, the second event of an id got the first one's 0.032 instead of 0.931.
- **Cause:** The entry that stood for the unscored event expired while its result was still due.
- **Fix:** `MissingResults` counts those results, and makes the pairing ambiguous until they arrive. So that events which are never scored leave no permanent entry, the count ends one window after the join finds that a later event of the same input partition was paired with certainty.
- **Test:** `JoinBacklogTest.givesALateResultToNoLaterEvent` and `forgetsAMissingResultAfterALaterEventIsScored`. Expected failures: `JoinKnownIssueTest.pairsResultsAgainAfterEveryIdHadAnUnscoredEvent` and `givesAResultOfADelayedExportShardToNoLaterEvent`. In the former, results that lag by one use of each id would give the same records.
- **Cost:** A new kind of entry, in format 3, which earlier releases refuse. One small entry per unscored id stays for as long as no results arrive. If every id of a partition lacks a result for ever, their events get no prediction until a new id is scored. An export whose shards differ by over a window can still deliver a result after its count has ended.
