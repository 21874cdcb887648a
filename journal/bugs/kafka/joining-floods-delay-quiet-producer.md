# Floods that joined a flood went before a quiet producer

- **Found by:** an independent model tester (review of [the unused shares](../latency/quiet-burst-throttled.md)).
- **Symptom:** Scoring was limited to 21,000 events/s, and 8 producers joined a flood. A quiet producer's acknowledgements took up to 4.2 s (P7), and the first flood committed nothing for as long.
- **Cause:** `FairQueue` fixed a request's start tag at its arrival, so the share of queued requests never expired. The lowest tag for new requests passed them.
- **Fix:** Each call has one start tag, which decays like the lowest tag while the call waits.
- **Cost:** On the event path, each poll with due requests updates the tag of each waiting call. A burst that waits also loses its share,
  so `aBurstWithinTheUnusedShareDoesNotWaitForCredit` now polls after one run interval instead of 1 s.
- **Test:** `RunBuilderTest.joiningFloodsDelayNeitherAQuietProducerNorTheFirstFloodBeyondTheExpiry`.
- **Open:** In the first second after the join, the first flood gets a fifth of its share, and the quiet producer waited 209 and 542 ms in two runs (277 and 509 ms without unused shares).
  `FloodTest` has the expected failure for a flood's first seconds.
