# A stall of scoring admits a whole flood into the order (open)

- **Found by:** an independent model tester (review of the flow control's fixes).
- **Symptom:** In the simulation, the processors' links limit a flood, and all processors pause for 600 ms. Between 3 and 6 s after they resume, a quiet producer's results take up to 4.9 s (P7). Nothing is lost.
- **Cause:** After 400 ms without scoring, `CreditWindow` sets no limit, so that the backlog absorbs an outage. The flood's waiting events are then committed at once, and results leave in one order.
  The queue shrinks by only an eighth of the scoring rate, so that producers continue meanwhile.
- **Fix:** None. A short stall and an outage look the same at 400 ms, and a longer timeout would delay acknowledgements in every outage.
- **Failed attempt:** In an outage, the limit doubled at 400 ms and then every 200 ms, instead of being lifted. The test's worst latency fell to 440 ms, so it still failed.
  That only moves the threshold, since a stall of 2 s then admits 512 windows. It was not kept, because it also throttles producers for longer in every outage.
- **Test:** `FloodTest.quietProducerRegainsItsLatencyAfterAStallOfScoring`, an expected failure.
