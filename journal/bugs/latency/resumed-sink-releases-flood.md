# A sink that resumed from a pause released a flood into the order

- **Found by:** an independent model tester (review of the flow control's fixes).
- **Symptom:** The processors' links limited a flood, and a quiet producer had a latency of 0.13 s, also while one sink was paused for 3 s. After the resumption, it waited up to 5.7 s, and over 30 s with slower links (P7, P8). Nothing was lost.
- **Cause:** The resumed sink [sets no limit while its order is stale](stale-credit-blocks-producers.md), and sources followed it once it had adopted the other sink's checkpoint.
  It also counted the adopted results in its scoring rate, which multiplied its window.
- **Fix:** If the sink that is ahead sets no limit, that of another sink applies, provided that it reports and keeps up. The rate omits the results of commits that a sink has missed.
- **Failed attempts:** None.
- **Test:** `FloodTest.quietProducerKeepsItsLatencyThroughAPauseOfOneSink`, `SinkReportsTest` and `CreditWindowTest.resultsOfMissedCommitsDoNotRaiseTheRate`.
  On real processes (2+1, links of 10 Mbit/s, 4 cores of a busy machine), the worst latency of 8 pauses was 0.67 s, and under 0.2 s for 6 of them.
- **Cost:** In an outage of scoring, the limit is lifted when the later of the two sinks has waited 400 ms. A sink measures no rate until it has passed the commits that it missed.
- **Open:** Scoring that stalls for 400 ms still admits a whole flood, and that queue shrinks by an eighth of the scoring rate.
