# Overload and floods with several sources

- **Found by:** the runs on separate machines ([scale.md](../../scale.md)), and then the simulation with rate-limited links and a round trip of 6 ms.
- **Symptom:** With saturated links of 4 sources, the output fell from 13,600 events/s under 20 producers to 3,000 under 120 (P9), and with 3 sources to 238.
  With saturated links of the processors, a quiet producer's results took 557 ms with 4 sources and 705 ms with 8, against about 110 ms (P7).
- **Cause,** from the stage times, the bytes per kind of message and a trace of the window. The sinks' byte window was not involved: `schedule` stayed near 0 until the output had collapsed.
  1. Every source took all of the unused credit every 25 ms, until its commits returned 45 ms later. The order overshot the window by up to 12,600 events, several times its size.
  2. Such a burst queued on the sources' links. Its copies became late and were repeated, which took the bandwidth of the pieces. After 400 ms without a result the limit was lifted, as for an outage.
  3. Queued results leave in bursts. The mean rate over 250 ms then peaked at 50,000 events/s on a capacity of 37,000, so a window of 240 ms held 320 ms.
- **Fix:** `CreditBalance` divides the unused credit by the number of sources that commit (`CompetingSources`), takes it over three run intervals, and counts unsynced events beyond their mean.
  `CreditWindow` takes the mean rate over a time that grows with the scoring latency. It also probes at the latency that sources can really fill, and its idle size grows with the sources.
- **Test:** `ScaledOverloadTest`, `CreditBalanceTest` and `CreditWindowTest`.

## Attempts

Events/s under 120 producers on saturated links of 4 sources, whose capacity is about 17,000, and the quiet producer's worst latency with 8 sources. All are seed 1 of the simulation.

| Variant | Outcome |
| --- | --- |
| Only a refill time in proportion to the sources | 3,600 |
| Also subtracting all uncommitted events | 12,400 and 298 ms, but 1,002 instead of 16,363 with two sources and disks of 120 ms |
| A part in proportion to the source's own recent commits | 16,600 and 486 ms. One overloaded source throttled the others in proportion: 3,700 to 4,400 of 6,000 offered events/s |
| Also a mean rate over four scoring latencies | 16,600 and 364 ms. With two sources the queue of copies still grew to 1.7 s |
| Equal parts, and uncommitted events count beyond their mean | 16,800 and 288 ms. Two sources oscillated between a full and an empty window: 23,000 to 28,000 of a capacity of 37,000 |
| The refill adds that whole mean | Two sources gave 35,700, but a queue of copies raised its own limit: 13,800 and 386 ms |
| The refill adds 20 ms of the source's rate | 16,400 and 360 ms. Commits of 170 ms return in groups, which cost a quarter of the rate |
| Only unsynced events count, and the refill takes three runs | 17,500 and 342 ms. With 25 ms instead of 20, 1 of 60 seeds of `FloodTest` exceeded 200 ms |
| A mean rate over eight latencies | 291 ms, but a step from idle to 20,000 events/s delivered only 14,600 in its first second. Subtracting 20 ms from the latency gave 16,600 (chosen) |

A bound from the lowest recent sync latency did as well as the mean in these cases. It was not kept, because disks with jitter would then lower the rate.

## Cost and limits

- A step of the load takes longer to reach its rate with many sources: 16,600 instead of 17,500 events/s in the first second with 8.
- With all nodes 40 times slower from the start, the worst latency of the first second was 830 to 900 ms instead of 480 to 650.
- Where the sources' own links are saturated, the flood still adds more than 240 ms: about 300 with 4 sources.
- A flood still delays a quiet producer in its first seconds (`FloodTest`) and after a fall in capacity.
- If a source's proposals share one queue with its copies, an overload still lowers the simulated output, from 8,600 to 6,900 events/s, and a quiet producer waits 3 s
  (an expected failure in `ScaledOverloadTest`). With the earlier refill, the output stopped.
- The runs on separate machines were not repeated, and no real source ran on a limited link.
- **Four sources without spare CPU deliver a third to a half less than before.** That is [partly fixed](overload-without-spare-cpu.md).
  On 32 cores, 4 sources under an overload [delivered as much as before](../../cost-of-fixes.md).

Real processes: 2+1, `freight`, label share 0.02, 2 million events/s offered by 8 producers. All nodes and the generator shared 4 cores of a busy machine, and were still compiling.
Each row is one pair of runs, in its last 10 or 15 s. No result was wrong or missing.

| Sources | Million events/s, before | After | The quiet producer's worst latency in ms, before | After |
| --- | --- | --- | --- | --- |
| 2 | 0.19 | 0.19 | 2,702 | 1,864 |
| 4 | 0.15 | 0.08 | 2,554 | 855 |
| 4 | 0.20 | 0.13 | 4,617 | 1,060 |
