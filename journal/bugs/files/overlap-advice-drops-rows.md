# The error for an overlap called new rows committed

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by:** an independent model tester (review of the clients).
- **Symptom:** For a sliding window over two streams, sorted by stream, `produce` named the events 1 to 150. Fifty of them were new. After their removal it exited 0, and they never got a result.
- **Cause:** [The range](overlap-error-names-four-rows.md) followed from the indexes of four compared events, which holds only if the shared rows are contiguous in both files.
- **Fix:** The message has no such range. It gives the four events as an example, says that any other row can be committed or new, and asks to compare the two inputs.
- **Test:** `InputOverlapTest.callsNoUncomparedRowCommitted` replaces `namesEveryRowOfAnOverlap`, which required the range.
- **Cost:** The user needs the earlier input or its results. `produce` cannot check the removal, since it has no hash of the other rows.
