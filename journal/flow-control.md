# Early dispatch under throttling

Figures are from the simulation, unless a section names real processes.

## Problem

A throttled source [dispatched after its commit](bugs/latency/early-dispatch-under-overload.md), so slow sources delayed the order, and the credit then admitted less than the load.
On a noisy fleet, [the backlog never drained](separate-machines.md#a-noisy-fleet-and-the-throttled-state).

## Reproduction

`NoisyCluster` with 5 sources under `lookahead`, and 660 requests/s. Each processor's link to the sinks carries 150 kB/s, about twice the load. Each worker task of two sources takes 60 ms longer.
The controllers are paused for 1 s. A cell has the median latency in ms in the fifth second after that pause.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 1,906 | 1,777 | 39 | 1,566 | 1,573 | 2,015 | 1,791 | 1,647 |
| With the change | 69 | 20 | 45 | 24 | 27 | 68 | 29 | 30 |

Unchanged, 7 of 8 seeds deliver 390 to 580 requests/s from the second second on, and their latency keeps rising. With the change, every seed's median is below 70 ms in the fourth second.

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

## A slow link or a flood

With 1 to 5, `FaultMatrixTest` failed where one of two sources has a slow link. The queue of that link used up the balance after about 70 ms, just when the producers would have hedged,
and the source then reported throttling until its mean wait was excessive. A flood needs that report at once, and a slow link needs none.

They differ in how the balance runs out. A flood uses it up within 20 ms, while the oldest unsynced run is still on time. A slow link uses it up only after that run is overdue.
So each event now has a deadline for its syncs (`source.SyncQueue`): the base latency, 25 ms, and twice the time that its queue takes at the recent rate of this source or of a mean source.

| Rule for not reporting throttling | Slow link, 2 sources: the worst latency of 24 cases, ms | Overload of 4 sources' links: results/s | The quiet producer there, ms |
| --- | --- | --- | --- |
| The mean wait is excessive | 296; 2 cases above 200 | 18,600 to 18,900 | 204 to 213 |
| A run is overdue | 180 | 14,500 to 18,700 | 207 to 2,085 |
| The same, with three times the queue's time | Not run | 13,300 to 18,900 | 199 to 919 |
| **A run is overdue when the throttling begins** | 180 | 18,000 to 18,900 | 204 to 215 |

With 3 and 4 sources, the worst of 12 seeds was 130 and 118 ms under each of these rules.

**Wrong guess:** that a flood's runs meet their deadlines. A link serves its connections in turn, so one run's copy waits for the pieces of all later runs, and was up to 72 ms overdue.
Throttling that has begun on time therefore continues until the mean wait is excessive.

## The congestion window, and the peak rate

A run was still dispatched after its commit while the order extended beyond its pair's window, which `CongestionWindow` halves at each hedge. At 10 million events/s, a full credit is 3,600 micro-batches,
and one hedge leaves a window of 2,048. That limit now applies only to a backlog, which is an order with micro-batches older than 400 ms. The limit on the bytes always applies.

A harsher reproduction has five times the producers and links, and every source and sink also stalls a quarter of the time. A cell has the median latency in ms in the sixth second after the pause.

| Seed | 1 | 2 | 3 | 4 | Dispatched early, first second |
| --- | --- | --- | --- | --- | --- |
| The change above | 146 | 1,629 | 138 | 57 | 75 to 87% |
| The congestion window limits only a backlog | 143 | 1,222 | 145 | 61 | 80 to 91% |
| And the peak rate does not decay while the sink misses commits | 130 | 134 | 124 | 76 | 79 to 89% |

The first step gains little here, where a credit is only a few hundred micro-batches. In seed 2 the credit had shrunk to a third of the load: the sink measures no rate during the pause or while it scores what it has missed.

The recent rate still restarts from 0 after missed commits, with a time constant of up to 1.8 s, and the peak decays meanwhile. Restarting it from the peak drained faster in each of six seeds,
but a flood then delayed a quiet producer by 208 ms after a sink's pause, in 1 of 20 seeds. Three quarters of the peak passed all 20, and `BacklogDrainTest` in 8 of 8 seeds, as did the unchanged code. Neither was kept.

**What remains slow:** about a tenth of the micro-batches are dispatched again, because a producer's duplicates have shifted their boundaries, and a slow source then delays the order.
The rate can grow only while the time in a source's queue and after the commit is below 125 ms. With requests that nearly fill a micro-batch, real clusters repeated 0.1 to 1.8%.

## Separate machines

16 sources, 8 sinks and `lookahead`, with changes 1 to 5 alone. Half of the nodes lost 1 to 4.6 cores to steal, and plain sockets had a median of 47 ms and a p99.9 of 126.
10 million flights/s had 69 and 182 ms through the pause of a source and of a training sink, where earlier fleets had a p99.9 of 372 to 9,003. 15 million were sustained, at 135 and 370 ms. No run stayed throttled.

The search for the end of the window was 12% of a source's role thread there. `WindowScanner` now adds the bytes of each run once; that gain was not timed.

## An overload of real processes

`experiments/overload/measure-sources` at bcfea6ea, on an idle 32-core machine with ext4 and label share 0.02. The cluster has 16 of the cores. One run each; no result was wrong, missing or refused.
Rates are in million events/s, and 10 million were offered in the overload.

| Sources, sinks | Highest output before the overload | Output in its first 4 s | In the next 10 s | The quiet producer's worst latency in those, ms | Committed and not received, in ms of output |
| --- | --- | --- | --- | --- | --- |
| 4, 2 | 6.0 | 6.2 | 7.3 | **311**; 190 | 139 |
| 8, 4 | 5.6 | 5.0 | 6.0 | **447**; **294** | 223 |

The output holds (P9), except for 89% in the first 4 s with 8 sources. The quiet producer misses 200 ms (P7) at the start of the flood, and throughout with 8 sources.
A second run of 8 sources, with the rate's restart from the peak, had 6.1 million/s and 291 ms. A sink's mean stages were `schedule` 122 ms, `train` 14, `process` 11 and `decode` 8, so the wait is the credit's queue in the order.
A fixed window cannot serve both purposes: the delay after the commit that it tolerates without lowering the rate is also the queue that a flood keeps in it.

`FloodTest`'s burst case still fails in 6 of 40 seeds. A trace of five showed no fault of the fair queue: on the saturated links to the sinks, the source's rate had fallen to 110 to 430 events/s,
so the quiet producer's 105 were no longer below its share. From the start of a flood, 2 of 40 seeds exceed 200 ms, as before. On links of 100 kB/s the output still stops, in 7 of 8 seeds.

## Two sources on limited links

`experiments/event-path/measure-links 400 1.0 150000 280000`: 2 sources and 2 sinks on links of 400 Mbit/s, with every event labelled, on ext4. The two builds ran at the same time, each on 16 cores.
The new one had the rate's restart from the peak. Every offered event was delivered, and none was wrong. A cell has the three runs in ms; the second had a steal of 3 to 6 cores.

| Events/s | Build | Median | p99.9 |
| --- | --- | --- | --- |
| 150,000 | 0.4.0 | 18.5; 24.3; 14.2 | 52; 81; 33 |
| | 0.5.0 | 17.6; 21.3; 13.8 | 63; 67; 39 |
| 280,000 | 0.4.0 | 22.0; 30.7; 19.6 | 43; 77; 133 |
| | 0.5.0 | 19.7; 26.1; 15.7 | 38; 55; 34 |

Every median is lower. The p99.9 is lower at the higher rate, and was higher in two of the three runs at the lower one, which begin 12 s after the load does.

## Not built

**The replacement of the four classes.** `CreditWindow`, `CreditBalance`, `CompetingSources` and `CongestionWindow` all remain. The plain window would remove the refill,
and with it the 55 ms of each window that are unavailable for a delay of scoring. It needs a smaller window, or duplicates that do not cause a second dispatch.
