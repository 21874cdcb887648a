# Java's `close` returned with uncommitted events

- **Found by:** an independent model tester (clients).
- **Symptom:** With the sources down, `Producer.close` returned normally if another thread was in `flush` or `close`.
- **Cause:** It omitted a failure that any call had thrown, and a second `close` returned at once.
- **Fix:** Every call of `close` throws while an event is uncommitted. It throws a copy of the failure, because try-with-resources cannot suppress an exception in itself. A second `Subscriber.close` waits for the first.
- **Test:** `ProducerTest`.
- **Cost:** A program that catches a failure inside the block gets it again from `close`.
