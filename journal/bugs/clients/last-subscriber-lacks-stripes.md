# The last subscriber within a sink's limit stopped when it changed to stripes

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** With 16 subscribers on sinks of 256 MiB, which allow 16, the last one stopped in a backlog without an error. Java and Python did the same.
- **Cause:** A stripe counts as a quarter of a subscriber, but each call was admitted with a whole share, and returned the rest at its first response. The last subscriber thus got one of its four stripes from each sink.
- **Fix:** A call is admitted with a quarter, and takes the rest at its request unless that has a stripe.
- **Test:** `ApiMemoryTest.countsEachStripeAsAQuarterOfASubscriber`.
- **Cost:** None.

## Beyond the limit

- **Found by** reading the fix above.
- **Symptom:** A reading subscriber stopped without an error when a waiting client took two quarters of its share during the change to stripes.
- **Cause:** The change closes the subscriber's calls first. It then kept the stripes that it got, and retried the others without limit, although the merge needs all four.
- **Fix:** At a refused stripe, both clients return to one call for each sink, for at least a minute. A sink admits a call with `expected_creation_token` with a quarter if
  it has no whole share, so one quarter at either sink suffices to continue. A new subscriber still needs a whole share.
- **Test:** The trace "a subscriber with a refused stripe continues without stripes", and `ApiMemoryTest.admitsAContinuingSubscriberWithAQuarterOfTheBuffer`.
- **Cost:** At the limit, a subscriber reads over one connection, possibly with a buffer of 256 KiB.
- **Remains:** A sink reserves nothing between two calls. If other clients take every quarter at both sinks in that interval, the subscriber waits like any other beyond the limit.
  Clients of earlier releases keep their stripes.
