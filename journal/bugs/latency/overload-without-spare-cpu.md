# Without spare CPU, the credit lowers the output (partly fixed)

- **Found by:** the comparison after [the change of the credit](overload-with-many-sources.md).
- **Symptom:** On 4 saturated cores, 4 overloaded sources delivered a fifth to a half less than with the earlier refill (P9).
- **Causes:**
  1. Each run costs every node CPU time. The gradual refill closed 47 runs a second per source, and the earlier one about 20. A third of the runs gave 40 to 70% more output in the same window.
  2. Each hop waits for a core. The scoring latency, the sink's report and the refill then take about the 160 ms that the window covers, so it barely grows. The earlier refill hid this, because it exceeded the window.
- **Fix:** While a source waits for credit, twice the delay of its polls adds to a flood's run interval, up to the refill period (`RunBuilder`). A quiet producer's requests are not deferred.
  `CreditWindow` counts at most 5 ms between two polls, so its window grows with the sink's own pauses. That exposed [a defect of its probe](probe-measures-other-sinks-queue.md).
- **Test:** `RunBuilderTest.latePollsSendAFloodInFewerRunsAtTheSameRate` and `ScaledOverloadTest.anOverloadUsesTheCapacityWithoutSpareCpu`.
- **Cost:** Both changes are on the event path. Without spare CPU, a throttled request waits up to two more run intervals, and the window is longer. A source with a steady quiet producer saves no runs. The rate on 32 cores was not measured again.
- **Open:** The output still rises more slowly than with the earlier refill (`anOverloadReachesTheCapacityWithin2SecondsWithoutSpareCpu`, an expected failure).
  In 3 of 4 seeds of that simulation, the subscriber's rate also fell to about 5,000 results/s after 12 to 16 s.
  That comes from the simulated subscriber, whose stripes are 1 to 49 offsets wide. Results that it has not consumed within 500 ms are read from the disk, one block of a stripe at a time, so it never catches up.
  With the clients' width of 8,192, all 4 seeds still delivered over 30,000 results/s after 20 s.

## Measurements

Real processes in the setup of the first comparison, at a load average above 100. No result was wrong or missing.
One warm cluster switched between the variants every 7 s, six times each. All of them had the corrected probe.

| Variant | Million events/s | Range | Mean scoring latency, ms |
| --- | --- | --- | --- |
| The earlier refill | 0.70 | 0.61 to 0.82 | 250 |
| Before this fix | 0.60 | 0.47 to 0.79 | 136 |
| With it | 0.66 | 0.59 to 0.81 | 143 |
| Also deferring quiet producers (not kept, for P7) | 0.69 | 0.61 to 0.75 | 135 |

In a cluster that was still compiling, the first three gave 0.49, 0.38 and 0.40; the fix came first in each of its three rounds.
New clusters without ahead-of-time caches, in the order of the runs:

| Build | Million events/s, per 20 s | The quiet producer's worst latency in the last 20 s, ms |
| --- | --- | --- |
| Before this fix, on a quieter machine | 0.14, 0.33, 0.49 | 351 |
| b1ccc64b, likewise | 0.20, 0.60, 0.74 | 2,098 |
| With it | 0.11, 0.28, 0.66 | 379 |
| b1ccc64b | 0.14, 0.36, 0.56 | 2,721 |
| Before this fix | 0.07, 0.15, 0.28 | 460 |
| b1ccc64b | 0.11, 0.25, 0.38 | 3,347 |
| With it | 0.07, 0.16, 0.27 | 530 |

## Attempts

Deferring every throttled run, whatever the polls, cost saturated source links a fifth of their simulated output, and a quiet producer waited up to 1.3 s.

The other attempts preceded the fix. The simulated cases are the pauses and the shared queue of `ScaledOverloadTest`, in 2 to 4 seeds. The real runs had the setup of the first comparison, and the figures are from their last 15 of 35 s.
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
