# The import reported compacted records after a change of the leader

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** The leader of a transactional topic was paused for 28 s. The import waited for it although it had been replaced, and then exited with "Kafka has removed records there". Nothing was lost. The join uses the same check.
- **Cause:** `GapInspector` caches the leaders, and a former leader still serves fetches. Its log ended before the gap, and the out-of-range error counted as a deletion. That fetch and two consumers also kept Kafka's request timeout of 30 s.
- **Fix:** A gap counts as deleted only below the partition's first offset. Otherwise the fetch is repeated at the current leader. Those clients now time out after 10 s.
- **Test:** `ImportLossCases.retriesAGapAboveTheBrokersLogAndReportsOneBelowIt`.
- **Cost:** One request after an out-of-range error.
