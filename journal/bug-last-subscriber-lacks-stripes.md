# The last subscriber within a sink's limit stopped when it changed to stripes

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** With 16 subscribers on sinks of 256 MiB, which allow 16, the last one stopped in a backlog without an error. Java and Python did the same.
- **Cause:** A stripe counts as a quarter of a subscriber, but each call was admitted with a whole share, and returned the rest at its first response. The last subscriber thus got one of its four stripes from each sink.
- **Fix:** A call is admitted with a quarter, and takes the rest at its request unless that has a stripe.
- **Test:** `ApiMemoryTest.countsEachStripeAsAQuarterOfASubscriber`.
- **Cost:** None. Beyond the limit, a subscriber can still get only some of its stripes, and then waits until another closes.
