# A stall of scoring admits a whole flood into the order

- **Found by:** an independent model tester (review of the flow control's fixes).
- **Symptom:** In the simulation, the processors' links limit a flood, and all processors pause for 600 ms. Between 3 and 6 s after they resume, a quiet producer's results take up to 4.9 s (P7). Nothing is lost.
- **Cause:** After 400 ms without scoring, `CreditWindow` sets no limit, so that the backlog absorbs an outage. The flood's waiting events are then committed at once, and results leave in one order.
  The queue shrinks by only an eighth of the scoring rate, so that producers continue meanwhile.
- **Fix:** A short stall and an outage look the same at 400 ms, but a flood and a steady load do not. If the window was full in the second before the last result, the first 3 s of an outage let it grow only at the earlier peak rate,
  and it then shrinks by half of the scoring rate. In 24 seeds each, the worst latency in that interval is now 93 to 159 ms after a stall of 600 ms, and 104 to 180 after one of 2 s; it was 3.4 to 7.3 s.
- **Cost:** A load that rises in those 3 s waits at its producers. A longer outage still admits the whole flood, as does one in which the flood begins.
- **Regression,** found by an independent model tester: the first fix had no limit of 3 s, and remembered a full window through any idle time, while the peak rate fell to 0.
  A burst, 15 idle seconds and an outage then blocked every producer until scoring resumed. The second before the outage now counts from the last progress, which includes idle time.
  A gradual failure also fills the window and lowers the peak rate, hence the 3 s. `CreditWindowTest` has both cases.
- **Failed attempt:** A window that was full at the last result itself. That missed 3 of 16 seeds, probably because the results had just left in a burst, or a probe had drained the window.
- **Failed attempt:** In an outage, the limit doubled at 400 ms and then every 200 ms, instead of being lifted. The test's worst latency fell to 440 ms, so it still failed.
  That only moves the threshold, since a stall of 2 s then admits 512 windows. It was not kept, because it also throttles producers for longer in every outage.
- **Test:** `FloodTest.quietProducerRegainsItsLatencyAfterAStallOfScoring` and `CreditWindowTest.anOutageAdmitsAFloodAtItsEarlierRate`.
