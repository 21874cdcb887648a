# Early dispatch under throttling

**Status:** [a patch](../experiments/flow-control/README.md), not applied. It drains the backlog, but [fails two cases](#tests) of a slow link. All figures are from the simulation; no real process has run it.

## Problem

A throttled source [dispatches after its commit](bugs/latency/early-dispatch-under-overload.md), so slow sources delay the order, and the credit then admits less than the load.
On a noisy fleet, [the backlog never drained](separate-machines.md#a-noisy-fleet-and-the-throttled-state).

## Reproduction

`NoisyCluster` with 5 sources under `lookahead`, and 660 requests/s. Each processor's link to the sinks carries 150 kB/s, about twice the load. Each worker task of two sources takes 60 ms longer.
The controllers are paused for 1 s. A cell has the median latency in ms in the fifth second after that pause.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 1,906 | 1,777 | 39 | 1,566 | 1,573 | 2,015 | 1,791 | 1,647 |
| The patch | 69 | 20 | 45 | 24 | 27 | 68 | 29 | 30 |

Unchanged, 7 of 8 seeds deliver 390 to 580 requests/s from the second second on, and their latency keeps rising. With the patch, every seed's median is below 70 ms in the fourth second.

**What did not reproduce it,** each in one seed:

- Any noise without a limit on the capacity, in 13 cases. The burst after the pause probably gives the credit a peak rate of several times the load.
- With that limit: all sources stalled for three quarters of the time, or all workers 40 ms slower with stalls for a quarter.

Those 13 cases also used `auto`, under which a tenth to a third of the runs were usually not eligible for early dispatch, probably because it chooses `coded` at this low rate. `NoisyClusterTest` has the same default.

## The change

The credit already counted a source's unsynced events, but only beyond their own recent mean, so a standing queue raised its own limit. Now:

1. Every run may be dispatched early, throttled or not.
2. The unsynced events that the source's *base latency* does not explain are a queue. That latency is `LatencyMeter`'s: the local sync, the commit and stalls, without the link of the copy.
3. That queue reduces the refill of the balance, and not only its maximum. So one window covers the queue before the commit and the one after it.
4. A source tells its producers that they are throttled, unless its mean wait for the syncs is 200 ms above the base latency. This replaces the three conditions of `isLimitedBySyncs`.
5. The window is at most 180 ms instead of 200.

## Variants

The overload of `ScaledOverloadTest`: 120 producers on saturated links of 4 sources, from its fourth to its seventh second. Seeds 1 to 4, unless a row has one figure. The window is 160 ms in all rows.

| Variant | Results/s | The quiet producer's worst latency, ms |
| --- | --- | --- |
| Unchanged | 14,600 to 16,400 | 217 to 333 |
| 1 alone | 9,800 | 2,823 |
| 1, and a source without balance always reports throttling | 14,300 to 16,700 | 558 to 1,140 |
| 1 to 3 | 14,600 to 17,900 | 422 to 1,051 |
| 1, 3 and 4 | 15,400 to 17,000 | 207 to 447 |
| **1 to 4** | **18,500 to 18,800** | **205 to 230** |
| 1 to 3, always reporting throttling | The same | The same |
| That with a base latency of 0 | 16,800 to 18,900 | 187 to 210 |
| That with the base latency, and the queue counted twice | 17,800 to 18,600 | 187 to 222 |
| 1 to 3, reporting throttling while most other sources have waiting calls | 17,200 to 17,800 | 364 to 788 |
| That without 3, seeds 1 and 2 | 15,800 to 16,900 | 1,408 to 1,966 |
| 1 to 3, reporting throttling while the source commits half of its part or more | 17,800 to 18,500 | 206 to 297 |
| A plain window, with 1 and 4 | 9,100 to 10,300 | 1,173 to 2,484 |
| A plain window, reporting by the others' waiting calls | 13,100 | 1,419 |

- **Duplicates cost the most.** A source that does not report throttling in an overload's first 200 ms makes its producers hedge. For the next 3 s, a fifth to a half of the micro-batches were then dispatched twice.
  The other sources' waiting calls are known too late for that, since they arrive with a commit.
- **Always reporting throttling** did as well as 4 in the cases that compared them. It was not chosen, because producers could then never leave a throttled source with a slow link.
- **The plain window** has no refill: a source may have uncommitted its part of the unused credit, plus its base latency's events. It drained the backlog fastest, within 2 s in 4 of 4 seeds.
  Under the overload, up to 70% of its micro-batches were dispatched twice. Its queue probably exceeds the 200 ms of 4. It was not tried with a smaller window.

### The window's size

A flood on the processors' links with 8 sources, as in `aFloodDelaysAQuietProducerByAtMost240Millis`, and the reproduction above. Seeds 1 to 4.

| Variant | The quiet producer's worst latency, ms | Seeds above the test's limit | Slowest drain |
| --- | --- | --- | --- |
| Unchanged, 200 ms | 257 to 291 | 0 | Never |
| 1 to 4, 200 ms | 256 to 393 | 2 | 3 s |
| **180 ms** | 216 to 260; seeds 5 to 8, 227 to 290 | 0 of 8 | 3 s |
| 160 ms | 189 to 276 | 0 | 4 s |

So 180 ms is a tuned value. At 200 ms, a trace showed the order alternating between nearly empty and full, at a constant target. Why early dispatch amplifies that was not found.

### Other cases

| Case | Unchanged | With the change |
| --- | --- | --- |
| Overload of 8 sources' links, 4 seeds, with a window of 160 ms: results/s | 10,800 to 14,600 | 14,100 to 16,700 |
| The quiet producer's worst latency there, ms | 912 to 1,342 | 228 to 1,134 |
| No spare CPU, 4 sources: results/s | 21,100 and 32,400 | 33,600, with an earlier form of 4 |
| `FloodTest`'s saturated copies, 2 sources, 12 seeds: the quiet producer's worst latency, mean and maximum, ms | 144, 253 | 127, 245 |
| Results/s there, mean and minimum | 10,300, 7,900 | 10,000, 6,900 |
| One of 4 sources' links falls to a tenth, 5 seeds: the worst latency of each, ms | 148, 152, 77, 166, 206 | 234, 137, 107, 201, 157 |
| All disks take 200 ms, 3 sources, one seed: results/s | 7,100 | 6,300 to 6,900, with other forms of 4 |

## Tests

With the patch, `BacklogDrainTest` passes, and so do `FloodTest`, `ScaledOverloadTest`, `OverloadTest`, `CongestionTest`, `SmallBacklogTest`, `ProcessorOutageTest` and `NoisyClusterTest`, unchanged.
So do 16 other classes of the simulation, among them `EarlyDispatchTest`, `SlowSourceTest` and `SteadyLoadTest`. `SimulationTest` did not finish in the time available.

**`FaultMatrixTest` fails in 2 of its 27 cases of a source:** `SLOW_OUTPUT` with two sources has 213 and 296 ms, against a limit of 200. Its other cases did not finish.
The window of two sources is 80 ms, so it probably fills before the producers hedge, and 4 then reports throttling for too long. With 20 ms instead of 200 in that rule, one case still had 230 ms.

## Left to do

- **Fix those two cases before the patch is applied.** The overload needs a report of throttling at once, and a slow link needs none, but at first a source cannot tell them apart.
  Two sources never dispatch early, so their duplicates are cheap and they could keep the earlier rule. A better remedy makes duplicates cheap everywhere: masks, in place of a second dispatch.
- Run the whole test suite, and then 16 sources on a noisy fleet, and the faults of 3 sources. Slow workers are only a model of steal.
- A slow link may have become worse with 4 sources too: 2 of 5 seeds exceed 200 ms, instead of 1. Measure it with more seeds and a higher load.
- A run is still dispatched after its commit while the order extends beyond its pair's window, which `CongestionWindow` halves at each hedge. Without spare CPU, that held for over half of the runs.
  It also holds for the backlog of a scoring outage, which only the holders can dispatch.
- **The replacement of the four classes was not built.** `CreditWindow`, `CreditBalance`, `CompetingSources` and `CongestionWindow` all remain. The plain window would remove the refill,
  and with it the 55 ms of each window that are unavailable for a delay of scoring. It needs a smaller window, or duplicates that do not cause a second dispatch.
