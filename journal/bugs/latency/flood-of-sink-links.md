# A flood that saturates the links to the sinks delays a quiet producer (open)

- **Found by:** an independent model tester (core).
- **Symptom:** With 2 sources, four floods, and links to the sinks of 20 Mbit/s with a queue of 200 ms, a quiet producer's worst latency per 5 s was 0.9 to 7 s throughout the flood (5 of 5 floods).
  It was under 0.1 s without a flood, and at most 0.21 s from 10 s on with the processors' links limited instead.
- **Cause:** In the simulation, the producer's bursts waited at the source, which is [fixed](quiet-burst-throttled.md). About 250 ms remain, because the smallest window holds 180 ms of that link's capacity.
  Real processes on 4 cores of a busy machine gave 0.2 to 0.8 s. The model tester's 7 s were not reproduced, and the build before that fix was not run. The traces of `CreditWindow` showed:
  1. Gaps between the replies counted as stalls, which raised the target from 80 to up to 300 ms.
  2. A probe starts once the limit has fallen, even if the order has not drained, as when the sources follow the other sink. So a queue counted as a base latency of up to 270 ms.
  3. The order exceeded the limit by up to 20,000 events, probably because events that are synced but not committed do not count.
- **Failed attempt:** With a probe that waits for the order to drain, the worst latency per second was still 0.16 to 0.83 s. That probe was [adopted later](probe-measures-other-sinks-queue.md).
- **Test:** `FloodTest.quietProducerKeepsItsLatencyWhileAFloodSaturatesAllLinksToTheSinks`, an expected failure. It does not cover the three causes of the real runs.
