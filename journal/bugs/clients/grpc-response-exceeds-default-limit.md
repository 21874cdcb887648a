# A generated stub could not read a backlog

- **Found by:** an independent model tester (clients).
- **Symptom:** `RESOURCE_EXHAUSTED` at the same offset on every retry.
- **Cause:** The limit equalled gRPC's 4 MiB, and was checked before a micro-batch was added. One micro-batch had no limit.
- **Fix:** Unpacked responses have at most 3 MiB of results, and filtered ones about 2 MiB. A larger micro-batch is split.
- **Test:** `ResponseSizeTest`, `test_subscriptions.py`.
- **Cost:** A call without `accepts_packed_events` can get one micro-batch in several responses.
