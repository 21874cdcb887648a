# A flood that saturates the links to the sinks delays a quiet producer (open)

- **Found by:** an independent model tester (core).
- **Symptom:** With 2 sources, four floods, and links to the sinks of 20 Mbit/s with a queue of 200 ms, a quiet producer's worst latency per 5 s was 0.9 to 7 s throughout the flood (5 of 5 floods).
  It was under 0.1 s without a flood, and at most 0.21 s from 10 s on with the processors' links limited instead.
- **Cause:** Not isolated. Commits and second copies share the full queue with the replies, and a TCP timeout may stop scoring for long enough to lift the limit of `CreditWindow`.
- **Fix:** None was attempted.
- **Test:** `FloodTest.quietProducerKeepsItsLatencyWhileAFloodSaturatesAllLinksToTheSinks`, an expected failure. The simulation shows only 263 ms, so it may cover only a part of the cause.
