# The check of a gap took a committed record for a marker

- **Found by:** an independent model tester, by reading.
- **Symptom:** Across a change of the leader, the consumer reads a replica that has compacted a record, and the check reads one that has not. The loss was not reported. The test shows the check's verdict; the race was not run.
- **Cause:** [`GapInspector`](gap-check-reads-follower.md) accepted any record at a skipped offset.
- **Fix:** It fetches with `read_committed`, and accepts only markers and the batches of aborted transactions.
- **Test:** `ImportLossTest.reportsAGapAtACommittedRecordButNoneAtAnAbortedOne`.
- **Cost:** None.
