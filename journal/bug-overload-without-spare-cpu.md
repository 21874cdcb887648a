# Without spare CPU, the credit lowers the output (open)

- **Found by:** the comparison after [the change of the credit](bug-overload-with-many-sources.md).
- **Symptom:** On 4 saturated cores, 4 overloaded sources deliver a fifth to a half less than with the earlier refill (P9).
- **Cause:** Each hop waits for a core. The scoring latency, the delay of the sink's report and the refill together then take about the 160 ms that the window covers,
  so a window of 160 ms times the recent rate barely grows, at any rate. `CreditWindow` does not notice: it sees only the scoring latency, and probes only if the lowest sample is high.
  In a real trace the base latency was 2 to 28 ms, and the window was often almost empty. The earlier refill hid this, because it exceeded the window several times.
  Its runs were also about three times as large, which may save CPU time. The simulation has no cost per run.
- **Fix:** None. A window that covers the whole loop needs a delay that the flood's own queues cannot raise.
- **Test:** `ScaledOverloadTest.anOverloadUsesTheCapacityWithoutSpareCpu`, an expected failure.

## Attempts

The simulated cases are the two expected failures of `ScaledOverloadTest`, in 2 to 4 seeds. The real runs had the setup of the first comparison, and the figures are from their last 15 of 35 s.
Each is one run on a busy machine, so small differences mean nothing: the first two rows gave 0.23 and 0.28 million a quarter of an hour earlier. No result was wrong or missing.

| Variant | Simulated pauses, events/s after 14 s | Simulated shared queue on the sources' links | Real, million events/s | The quiet producer's worst latency there, s |
| --- | --- | --- | --- | --- |
| Unchanged | 4,200 to 5,600 | About 6,700 events/s | 0.12 | 1.6 |
| The earlier refill | 17,600 to 18,100 | The output stops | 0.17 | 8.3 |
| The lookahead follows the commit latency | 4,700 to 19,100 | The output stops | | |
| The same, up to one refill period | 13,500 to 16,800 | About 6,400; the quiet producer waits up to 5 s instead of 3 | | |
| It adds the commit latency times the fraction of the time that the source is paused | 16,500 to 19,600 | | 0.10 | 9.6 |
| A throttled queue closes a third as many runs | | | 0.10 | 0.8 |
| A probe waits until the unscored events have drained, not only the limit | As unchanged | | 0.09 | 0.9 |
