# `model export` could not finish while scoring lagged by over 5 s

- **Found by:** an independent model tester (client histories), by reading. The tests show the attempt's deadline; no lagging cluster was run.
- **Cause:** An export waits until everything that was committed before it is scored. The clients ended each attempt after 5 s, and the next attempt waited for a later position. A rollback to an unsaved version did the same.
- **Fix:** In both clients, an attempt of such a call has the timeout of the whole call. It is still repeated at the other sinks.
- **Rejected:** Letting a new attempt join the wait of a cancelled one. The sink cannot tell it from a new call, which must see every earlier event.
- **Test:** `AdminClientTest.anAttemptOfAnExportMayWaitLongerThanOthers`, `test_lagging_export.py`.
- **Cost:** None. A lag beyond the client's timeout still ends the call with an error.
