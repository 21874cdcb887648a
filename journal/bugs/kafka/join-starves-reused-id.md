# The join never paired the results of a frequently reused id

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** With a reuse every 0.3 s, 74 of 129 scored and labelled events were dropped, and the others had no prediction.
- **Cause:** A stream was paired only as a whole, once its newest result preceded the barrier. With a long window, the settled labels also filled the 900 entries.
- **Fix:** A prefix is paired if exactly its events and results were written before the next event. Pairing by order alone would shift every prediction if the first event had no result. If there is no such prefix at an expiry, or at 100 unpaired results, the events are written without a prediction. Only the last settled label of a stream is kept.
- **Test:** `JoinBacklogTest.writesTheEventsOfAnIdThatIsReusedBeforeEachBarrier`, `writesTheEventsOfAnIdWhoseResultsAlwaysLag` and `writesAnEventWhoseResultMayBeThatOfALaterOne`. Expected failure: `JoinKnownIssueTest.givesAnUnscoredEventNoPredictionDespiteASlowClockOfTheExport`.
- **Cost:** The prefix rule compares the timestamps of events and results. A clock error alone only omits predictions; together with a missing result, it can shift them.
