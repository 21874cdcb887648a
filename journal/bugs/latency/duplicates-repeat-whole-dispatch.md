# One duplicate request repeated a whole early dispatch

- **Found by:** a model's review of the flow control, after [its variants](../../flow-control.md#variants) had dispatched up to 70% of the micro-batches twice.
- **Symptom:** Once producers hedged in an overload, the sources sent most pieces twice, and those runs depended on their holder again.
- **Cause:** The commit counted only accepted requests toward a micro-batch, so a rejected one moved every later boundary of its run. The sinks bound an early dispatch only if all of its micro-batches were equal.
- **Fix:** From cluster version 7, every request counts toward the boundaries (`RunCommit`). The sinks bind each range of equal micro-batches as a dispatch of its own (`UnboundManifests`), and the holder repeats only the others.
- **Upgrade:** A sink binds ranges at every version. A source relies on that only from version 7, because a sink of 0.5.0 would wait for those micro-batches until it hedged.
- **Cost:** A cluster version. A micro-batch that has lost requests stays smaller, and each further range costs 4(k+r) small messages. The processors keep the unused pieces for 5 s, as before.
- **Tests:** `RejectedRequestTest` and `UncommittedRunTest` fail without either half of the fix. 400 seeds of `Simulation.createWithEarlyDispatch` passed: 240 as they are, 100 with small requests, and 60 at version 6.

## What each step gains

`experiments/duplicates/measure`, in the simulation, as the mean of 8 seeds. A micro-batch has up to 20 events. The overload is the first 4 s of `ScaledOverloadTest`'s, on saturated links of the sources.
A cell has the share of the micro-batches that were dispatched twice, and the results/s or the p99 latency.

| Requests | Build | Overload of 4 sources | Of 8 sources | Of 4 sources that never report throttling | All nodes stall |
| --- | --- | --- | --- | --- | --- |
| 1 to 4 events | Before | 7.7%; 15,200 | 9.7%; 12,000 | 80%; 8,200 | 1.6%; 75 ms |
| | The prefix is bound | 5.0%; 15,700 | 8.5%; 12,300 | 72%; 8,600 | 1.5%; 75 ms |
| | Fixed boundaries alone | 9.0%; 15,300 | 11.4%; 11,900 | 86%; 8,000 | 1.8%; 76 ms |
| | **Fixed boundaries and ranges** | 3.8%; 15,800 | 8.1%; 12,400 | 54%; 9,500 | 1.1%; 73 ms |
| 1 to 20 events | Before | 5.5%; 15,900 | 7.2%; 12,600 | 44%; 9,900 | 1.7%; 75 ms |
| | The prefix is bound | 0.1%; 17,000 | 7.0%; 12,400 | 32%; 10,900 | 1.2%; 77 ms |
| | Fixed boundaries alone | 6.8%; 15,800 | 12.0%; 11,600 | 44%; 10,100 | 1.8%; 76 ms |
| | **Fixed boundaries and ranges** | 2.2%; 16,100 | 2.4%; 13,000 | 12%; 12,200 | 0.5%; 76 ms |
| 20 events | Before and after | 0%; 17,800 | 0%; 14,400 | 0%; 12,700 | 0%; 76 ms |

The first two columns depend on whether the producers of a seed begin to hedge: single seeds had 0 to 39%, and 8,500 to 18,100 results/s with small or mixed requests. Their differences in the rate are within that noise, and so were those of the quiet producer's latency.
In the third column all producers hedge, and the seeds agree: 35 to 49% before and 11 to 18% after, with requests of 1 to 20 events.

## What remains

- **Small requests.** A micro-batch has the requests of several producers, so many hedges touch most micro-batches. Only masks would avoid that, and [they](../../early-dispatch.md#design) were not built.
- **A duplicate is still stored, copied and encoded.** With full requests nothing is dispatched twice, yet hedging lowers the output from 17,800 to 12,700 results/s.

**Wrong guess:** that sources could now stop telling producers not to hedge (`HeartbeatSender`). Without the rule for a shared delay, `ManyProducersTest` has 1.85 attempts per request, where it allows 1.1.
Without that for stalled controllers, `SourceFailoverTest` has 1.46, where it allows 1.15. Both rules stay.

**One binding with gaps** does not work. The training pair sends an empty model for each micro-batch between two updates of a dispatch, and a sink of another pair stopped at that of a labelled gap.

## Producers that move together

This [known issue](../../source-failover.md#not-kept-balancing-the-load) is not fixed. `SourceFailoverTest.fewLargeProducersSpreadOverTheRemainingLinks` now shows it, with 12 seeds.
A trace showed four producers hedging within 20 ms of each other, and returning 60 ms later, as soon as their assigned source had answered their duplicates. Each move repeated 5 to 45 requests.

| Variant | Seeds above 200 ms | The worst latency, ms |
| --- | --- | --- |
| Before the fix above | 9 | 790 |
| With it | 7 | 1,030 |
| And each producer leaves a source that still answers only after a wait of 1 to 3 times the usual one | 5, and one at 200 | 446 |
| Or only 250 to 750 ms after its last move | 5 | 796 |
| Or it returns only 0.5 to 1.5 s after its last move | 9 | 1,135 |
| The longer wait and the later return | 4 | 1,629 |
| No return without budget | 7 | 838 |

None of them removes the cause, which is that a move repeats a queue on a full link. `experiments/duplicates/producer-moves.patch` has them.
