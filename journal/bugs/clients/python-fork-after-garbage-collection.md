# A Python client hung after a fork that followed a garbage collection

- **Found by:** an independent model tester (check of the client fixes).
- **Symptom:** 2 of 103 children hung that were forked right after an unclosed `AdminClient` was collected.
- **Cause:** A fork waited for gRPC's shutdown only after `close`, but the collection of a channel starts it too.
- **Fix:** The collection of a client also enables the wait. None of 161 children hung.
- **Test:** `test_a_fork_waits_for_the_shutdown_after_a_garbage_collection`.
- **Cost:** A fork within 5 s of the collection can wait. If gRPC still runs then, the child's clients raise `ClientError`.
