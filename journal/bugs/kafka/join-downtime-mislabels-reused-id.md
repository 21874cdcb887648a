# After downtime, the join gave an old event the label of a later one

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** an independent model tester of the Kafka connectors.
- **Symptom:** 50 of 50 unlabelled events were written with the label of the event that reused their id 3.5 windows later.
- **Cause:** Entries expire by running time, so a backlog holds both events, and a label applied to every earlier one.
- **Fix:** A label excludes, and expires, an event that precedes its newest event by over two windows of timestamps. Likewise an unmatched label waits for no event over two windows later. Expiry by timestamp was rejected, because one wrong clock would then drop events whose id is unique.
- **Test:** `JoinBacklogTest.givesNoLabelToAnEventWhoseIdWasReusedAfterTwoWindows` and `givesAnUnmatchedLabelToNoEventTwoWindowsLater`.
- **Cost:** Repeated scans that are over two windows apart no longer share a label.
