# Records that were compacted before a change of the policy went unreported

- **Found by:** a review of this journal.
- **Symptom:** After a change to `cleanup.policy=delete`, the import and the join passed compacted records silently.
- **Cause:** A consumer sees the same gap for a transaction marker, so they judged a gap by the current policy.
- **Fix:** They fetch the batches at each gap themselves. A marker or an aborted batch is still there, with as many records as offsets. A compacted topic's markers therefore no longer need `--skip-deleted` until Kafka removes them.
- **Rejected:** Fetching one batch per poll with a consumer. It takes a round trip per marker, and a batch that has lost its last record looks like one.
- **Test:** `ImportLossCases.reportsRecordsThatWereCompactedBeforeAChangeOfThePolicy` and `reportsACompactedRecordAtTheEndOfABatchButNoTransactionMarker`.
- **Cost:** For a topic with transactions, at least one more fetch of up to 256 KiB per partition and poll with a gap; the effect on the rate was not measured. `BatchFetcher` uses classes outside Kafka's public API, so an upgrade of that library can need changes.
