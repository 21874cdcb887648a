# The import skipped the records that replaced prefetched ones

- **Found by:** a review of [the comparison of last records](import-skips-records-of-restored-kafka.md).
- **Symptom:** Kafka was restored while the import held two fetched records. It sent those, and then skipped the two new records at their offsets without a report.
  The run had `group.protocol=consumer`, with which the consumer reconnects on its own thread. From the code, the default consumer does so while it validates another partition.
- **Cause:** The comparison ran at the first poll after a new connection, and that poll could still return records of the replaced log. No comparison followed them.
- **Fix:** After a new connection, `ReplacementCheck` also compares the last polled record. If that differs, or the poll is full so that more can be buffered, the import discards the fetch and reads the new log.
- **Rejected:** Discarding every such poll, which would delay an idle partition by `fetch.max.wait.ms` after each new connection.
- **Test:** `ImportLossCases.readsTheRecordsThatReplacePrefetchedOnes`.
- **Cost:** Per partition and new connection, one more comparison, or in a backlog one repeated fetch of up to 2 MiB.
- **Tiered storage, from Kafka 4.4's source:** The comparison needs no change. A broker serves a remote offset within `remote.fetch.max.wait.ms`, whatever the request's own wait.
  A timeout or a quota gives an empty response, which the import retries. Any error that is not retriable stops it. No test has remote storage.
