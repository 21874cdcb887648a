# After one sink's failure, the other ran out of heap under its admitted subscribers

- **Found by:** an independent model tester.
- **Symptom:** 24 subscribers read a backlog of 3.8 MB micro-batches from sinks of 384 MiB. 10 to 15 s after one sink was killed, the other exited with `OutOfMemoryError`.
- **Cause:** A stripe reserves 1 MiB, but each response had at least one whole micro-batch. All 96 stripes read theirs at once, and gRPC then held a copy of each until the client read it.
- **Fix:** A read that exceeds its call's reservation is charged before it starts, with the copies that unpacking and indexing make, and waits for its turn (`ReadBudget`). The part of a response that exceeds the call's buffer is charged to an overflow pool until gRPC has sent it. While that pool is full, a micro-batch is split (`ResponseEncoder`).
- **Rejected:** One budget from the read until the send. A few subscribers that stop reading would hold all of it, and block the others.
- **Tests:** `LargeMicroBatchTest`, and `SubscriberLimiterTest.anUnsentLargeResponseLimitsOtherCallsToTheirBuffers`.
- **Cost:** None per event for micro-batches below 768 KiB. One that is split is read and unpacked once for each part, and is sent unpacked. The overflow pool is a sixteenth of the heap in direct memory, which the running reads can exceed by their own budget.
