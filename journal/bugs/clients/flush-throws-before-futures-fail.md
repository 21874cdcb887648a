# Java's `flush` threw before the futures had failed

- **Found by:** `InvalidRequestTest`, which failed once on a loaded machine.
- **Symptom:** After `flush` had thrown, a future of an uncommitted event was still incomplete. A program that then collects the failed futures to send their events again could miss some.
- **Cause:** The I/O thread woke the flushing threads before it failed the futures. A commit has the opposite order.
- **Fix:** A flush ends only after the futures have failed. New events are still rejected first.
- **Failed attempt:** The first fix left a `flush` whose timeout expired between the two steps, as an independent model tester showed. It now returns false there.
- **Test:** `InvalidRequestTest.flushThrowsOnlyAfterEveryFutureHasFailed`.
- **Cost:** A failing `flush` waits for the futures' callbacks, as a successful one does.
