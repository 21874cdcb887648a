# The error for an overlap named only four of its rows

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by:** an independent model tester (clients and files).
- **Symptom:** For a file whose first 50 rows were committed, `produce` named the events 47 to 50 and asked to remove the committed rows. Without those four, it sent the other 46 again and exited 0.
- **Cause:** The message had the compared events, which are also the only ones by which [the overlap is found](../kafka/sliding-window-repeats-rows.md).
- **Fix:** The message first names every event that aligns with a committed one, and says that all must be removed.
- **Test:** `InputOverlapTest.namesEveryRowOfAnOverlap`.
- **Cost:** None. The range follows from the indexes, so it is inexact if rows were inserted or removed within the overlap.
