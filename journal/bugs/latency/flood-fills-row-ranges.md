# A flood could take every row range of the order

- **Found by:** an independent model tester, as a lead. It was not shown on real processes.
- **Symptom:** At 250,000 retained row ranges, the controllers refuse every producer, and no source refused a flood before that (P7).
  That limit precedes [the one on entries](flood-fills-order.md) only if duplicate or refused requests split the micro-batches into over 2.5 ranges each.
- **Cause:** `BacklogLimiter.exceedsOrder` counted only the entries.
- **Fix:** It uses `BatchOrder.getUsedFraction`, which covers both limits.
- **Test:** `BacklogLimiterTest.reservesRowRangesOfTheOrderForAQuietProducer`.
- **Cost:** A single producer is refused from 187,500 row ranges on.
