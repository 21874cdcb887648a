# The test for a finished repair passed with one copy

- **Found by:** an independent model tester (recovery).
- **Symptom:** With one sink down, a source with a new disk passed the documented test at once. Replacing the next disk lost 182,500 results. `sink_missing_results` and `holder_missing_records` were also 0 before the copies were synced.
- **Cause:** Each gauge described one node's own queue, none counted a source's copy of the results, and a record left the queue on arrival.
- **Fix:** Sources and sinks exchange a `CopyReport` every 200 ms. `CopyCounter` derives `ecstream_under_replicated_events` from synced copies that running nodes report, and `holder_missing_records` stays above 0 until that is 0, so the earlier test is right too.
- **Failed attempt:** Letting a second source copy until the first had no gap. Both then shared the sink's link, and the repair took twice as long.
- **Test:** `RepairProgressTest.counts*`.
- **Cost:** A new message between nodes.

## What no fix can cover

With two copies, a second disk that fails before the repair ends loses the data that was on both. A repair cannot take no
time, so only a third copy of everything would cover that, which P1 does not promise. The gauge tells when the window is closed.

A simulation once lost results that a subscriber had read but not committed, after both sinks' disks were destroyed. That is the same
double failure. The cluster releases data only by committed positions, so such results keep two copies of their payload or of
themselves, and the gauge counts them like unread ones.

The checkpoint still counts the last synced offset of a sink that is down. Results that it had synced just before its failure can so
lose their payload later, and have one running copy until a source has fetched them. The gauge shows that within a second.
