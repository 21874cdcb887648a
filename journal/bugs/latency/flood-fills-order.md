# A flood took every entry of the order

- **Found by:** an independent model tester of the core.
- **Symptom:** With the processors down and `batch.max_events` 10, a flood reached 100,000 micro-batches at 5% of `backlog.max_bytes`. A producer with nothing in the backlog was then refused.
- **Cause:** Sources reserved space for quiet producers below the byte bound and the index limit, but not below the limit of the order.
- **Fix:** `BacklogLimiter.exceedsOrder` applies the same rule to that limit.
- **Test:** `BacklogLimiterTest.reservesEntriesOfTheOrderForAQuietProducer`, which does not cover the call in `SourceRole`. A simulation of the whole flood had not ended after 3 minutes.
- **Cost:** In an outage, a single producer is refused from 75,000 unscored micro-batches on, instead of 100,000.
