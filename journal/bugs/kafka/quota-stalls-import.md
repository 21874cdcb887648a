# The import of a transactional topic stalled under a fetch quota

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** With a `consumer_byte_rate` of 100 kB/s and a backlog of 1.4 MB, the import transferred nothing in 90 s.
- **Cause:** The check for compaction fetches the polled batches again. The quota throttled that fetch, so the import discarded the poll, and its repetition used up the quota again.
- **Fix:** `BatchFetcher` waits for the throttle time and repeats its own fetch.
- **Test:** `ImportLossCases.importsTransactionsUnderAFetchQuota`.
- **Cost:** The reader's other partitions wait meanwhile. A topic of small transactions is still fetched twice.
