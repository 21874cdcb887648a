# An abort after a lost commit marker lost exported results

- **Found by:** a model's review of the fix in [bug-lost-transaction-marker.md](lost-transaction-marker.md).
- **Symptom:** A transaction was committed while a partition had no leader, and the export's next one was aborted. `read_committed` consumers never got the first one's results.
- **Cause:** Kafka 4.4 omits the commit marker, so the abort marker decides the records of both.
- **Fix:** The aborted records are still in the log. The position stores, per partition, an end offset and leader epoch below which the writer has no open transaction. If the epoch has changed, a starting writer reads from there with both isolation levels, and writes again its results that are below the position and not committed.
  Exports with stream filters can share a topic, so their results name the export in a header. The repair of a hanging transaction uses that too.
- **Rejected:** Checking every partition between two transactions, which adds a round trip to each result. Releasing results later and comparing with the cluster, which enlarges the backlog.
- **Still open:** a position of an earlier release, which has no such offsets. For an export without Read, see [bug-lost-marker-without-read.md](lost-marker-without-read.md).
- **Test:** `LostMarkerCases.writesResultsAgainThatTheFirstTransactionAfterTheOutageHasAborted`. Expected failure: `keepsCommittedResultsIfTheFirstTransactionAfterTheOutageIsAborted`.
- **Cost:** With a stream filter, about 20 bytes and the name per result. One more request per second and per start, and a second header of offsets. A start after a change of a leader reads about 2 s of that partition twice.
