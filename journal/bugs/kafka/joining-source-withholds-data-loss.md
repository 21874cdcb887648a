# A source that never started withheld DATA_LOSS

- **Found by:** a review of the [fix that waits for every source](../storage-and-consensus/data-loss-while-source-is-silent.md). It was reproduced in the simulation only.
- **Symptom:** A source was added and never started. After the loss of every copy of a result, subscribers waited for it instead of failing.
- **Cause:** `LostResults` needed the report of every member.
- **Fix:** It omits a joining source that has never opened a session. A source copies results only while its session is open.
- **Test:** `StorageFaultTest.reportsALossWhileAJoiningSourceHasNeverStarted`.
- **Cost:** None.
