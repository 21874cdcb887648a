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

## Not built

- **A credit that follows delivery.** It would let any fast reader of an old backlog throttle all producers to the read rate of a sink's disk. It also would not raise the rate of delivery, which was the defect.
- **Synced results that stay in memory.** Reads were 3% of a response's time.
- **Always 3 MiB.** Slow subscribers would hold the pool for large micro-batches, and a slow link would need six times as long for a response.
