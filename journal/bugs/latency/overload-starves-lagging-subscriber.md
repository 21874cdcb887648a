# Under an overload, a subscriber that lags gets half of the scoring rate

- **Found by:** benchmarks of one machine ([earlier attempts](../../lagging-subscriber.md)).
- **Symptom:** Offered 1.7 times its highest rate, a machine delivered 9.9 of 11.7 million events/s, and a slower one 5.1 of 8.5 (P9).
  An overload has two stable states: a subscriber that is current stays so, and one that lags by seconds need not return.
- **Causes:** A lag makes a sink write and read every result, which saturates its role thread. Scoring then takes that thread from delivery:
  1. A call prepares one response at a time, and gets one per 1.7 iterations of the thread. Its size was fixed, while an iteration lasts as long as all the input that has arrived.
     The credit follows the sink that is ahead, so nothing slows that input.
  2. Each new call for notices walked the result store from the subscriber's offset to the end. A lagging subscriber opens several a second, for its races between the sinks. So the thread's work grew with the lag.
- **Fix:** A stripe's responses grow from 512 KiB to 3 MiB while they are full, and the subscriber takes one within four times the sink's time to prepare it (`ResponseSizeLimit`).
  Delivery thereby takes the thread's time from scoring, and the existing credit follows. The search for a gap starts at the store's complete offset.
- **Test:** `BusySinkDeliveryTest.aFastSubscriberCatchesUpWhileTheInputContinues` and `ResultStoreTest.findGapDoesNotVisitTheBacklogOfALaggingSubscriber`. Both fail without the fix.
- **Cost:** Large responses use the existing budgets for large micro-batches, which may therefore wait or be split more often. A client may hold 2.5 MiB more per stripe.
  A subscriber that catches up takes more CPU time, so a saturated machine commits up to a quarter less meanwhile. A slow or absent subscriber gets no larger responses, and the credit is unchanged.

## Where the time goes

`experiments/overload/measure-delivery` on an otherwise idle virtual machine: 32 AMD EPYC cores, one shared disk, 2 sources and 2 sinks, `freight` rows, label share 0.02. No result was wrong in any run of this entry.
Rates are in million events/s. 20 were offered for 24 s, after a warm-up to 9. One run each, without the fix:

| Variant | Processors | Build | Committed | Received | A sink's role thread, cores | Disk write and read, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The subscriber lagged after the warm-up | 400 | 205fe471 | 8.5 | **4.5** | **0.93** | 2; 2 |
| It did not lag | 400 | 974bfc27 | 8.9 | 9.0 | 0.72 | 2 |
| The same | 120 | 974bfc27 | 8.9 | 8.9 | 0.70 | 3 |
| The generator has a heap of 16 instead of 4 GB | 120 | 974bfc27 | 9.5 | 9.6 | 0.70 | 3 |
| The generator repeats its ids, and so packs nothing | 120 | 205fe471 | 10.6 | 10.5 | 0.81 | 3 |
| No labels | 120 | 205fe471 | 9.7 | 9.7 | 0.63 | 3 |

- **It is not the disk.** A read took 2 ms, where a review had inferred 100. Once the input ended, the same subscriber read 25.8 million results/s from that disk.
- **It is not the generator.** It takes about 8 cores, and its packing alone lowers the rate by a sixth, but it does so in both states. Its checker of predictions used 0.4 cores in the first row.
  That thread does limit a catch-up to 10 or 11 million/s, once its queue of 16 million results is full.
- The role thread also waited for a core during 20 to 30% of the time, so 0.7 cores is nearly all that it can get.

Temporary counters in the sinks, with a lag of 40 million from a pause of the subscriber for 5 s (`subscriber-pause.patch`):

| State | Iterations/s | Results per response | Read, ms | Worker, ms | Return to the role thread, ms | Until the next read, ms | Walks for notices, ms/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Current | 1,000 | 13,000 | 0 | 1.5 | 1.5 | 3.5 | 3 to 7 |
| Lagging, at the sink that sends all four stripes | 190 | 19,000 | 0.3 | 1.8 | 3.0 | 3.6 | 0 to 6 |
| Lagging, at the other sink | 550 to 680 | | | | | | 67 to 74 |

## Each change by itself

Received and committed rates in the first 4 s after that pause, one run each. A prototype had a fixed response of 2 MiB, and twice the read-ahead.

| Variant | 120 processors | Lag 8 s later, million | 400 processors | Lag 8 s later, million |
| --- | --- | --- | --- | --- |
| Unchanged | 9.2; 7.4 | 30 | 9.3; 7.4 | 28 |
| No walk | 11.4; 6.9 | 2 | | |
| Larger responses | 14.4; 6.9 | 2 | | |
| Both | 13.8; 7.1 | 1 | 13.7; 6.5 | 3 |

So at this lag the unchanged build barely outran its input. No run with counters repeated the 4.5 million/s, whose lag grew to 140 million, so the two causes' shares in that run are not measured.

## Against 205fe471

Six runs in this order, each on a new cluster of 400 processors. The fix is commit 1f93d32b, which also has other changes, among them early dispatch with two sources. The host withheld up to 10 cores at times.

```sh
git apply experiments/overload/subscriber-pause.patch
load='--rate {overload} --warm-up-rate {sustained} --warm-up 4 --duration 60'
experiments/overload/measure-delivery --first-rate 8e6 --row-seconds 12 "$load" \
  "$load -Dpause.at.seconds=6 -Dpause.millis=10000" '--rate 6000000 --warm-up 3 --duration 5'
```

Each run finds its sustained rate, and offers 1.7 times that twice. In the second overload, the subscriber reads nothing for 10 of the 60 s. Lags are those at 60 s, in million results.

| Build | Sustained | Output | Lag | Steal | Output with the pause | Lag | Steal | p99.9 at 6 million/s afterwards, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 205fe471 | 7.0 | **6.44** (92%) | 100 | 2.5 | **4.56** (65%) | 149 | 3.6 | **322** |
| Fix | 5.5, at a steal of 6.6 | 7.98 | 2 | 3.2 | 8.11 | 3 | 0.4 | 80 |
| 205fe471 | 7.5 | 7.29 (97%) | 63 | 0.1 | **6.25** (83%) | 74 | 0.7 | 66 |
| Fix | 8.0 | **7.51** (94%) | 1 | 4.8 | **7.45** (93%) | 24 | 0.3 | 102 |
| 205fe471 | 8.0 | 8.01 (100%) | 1 | 3.2 | **5.34** (67%) | 73 | 2.0 | 92 |
| Fix | 8.5 | 9.36 (110%) | 3 | 0.0 | 8.27 (97%) | 1 | 1.1 | 60 |

- **One of the fix's three runs missed 95%,** with and without the pause. Without it, the subscriber was current, and the commits fell as the steal rose to 8 cores.
  With it, the checker of predictions used 0.88 cores and waited for one during the rest of the time, so the subscriber itself was the limit.
- The fix's first run proves little, because steal lowered its sustained rate and so its load. Its outputs are 94 and 95% of 8.5 million/s.
- 205fe471 fell behind without any pause in two runs, and then received 4.7 to 5.8 million/s of 8.5 for a time. The fix did not fall behind, so only the pause exercised it.
- In each 12 s after the pause, the fix delivered 8.0 to 11.8 million/s, and always more than it committed. 205fe471 delivered 3.9 to 10.4.
- In the 12 s around the pause, the fix committed 8.1, 8.3 and 8.7 million/s, so the absent subscriber throttled nobody.
- Every accepted event got its result after each overload. The generator abandons the events that are unsent 10 s after its schedule, so the producers' own backlog was not drained.

The faster machine, which sustains 11.7 million/s, was not available. A subscriber with a filter has its own scans, and was not measured.

## Not built

- **A credit that follows delivery.** It would let any fast reader of an old backlog throttle all producers to the read rate of a sink's disk. It also would not raise the rate of delivery, which was the defect.
- **Synced results that stay in memory.** Reads were 3% of a response's time.
- **Always 3 MiB.** Slow subscribers would hold the pool for large micro-batches, and a slow link would need six times as long for a response.
