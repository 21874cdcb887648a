# A producer whose events were all consumed was refused beside a flood

- **Found by:** an independent model tester (core).
- **Symptom:** A producer sent a backfill, another flooded, and a subscriber consumed the whole backfill. The first producer was then refused 121 times in 15 s, while a quarter of the bound was free.
- **Cause:** At each release, `BacklogShares` reduced every share by the same factor, although the oldest events are released first. After a full turnover of the backlog, 37% of a share remained.
- **Fix:** `ChargeQueue` keeps the producers' charges in offset order, and drops each with its first event. A charge takes further requests only while it is below 1/256 of the total, so a share is at most one charge too low.
- **Tests:** `BacklogShareTest.producerWhoseEventsAreConsumedIsAcceptedBesideAFlood`, `ProducerChargesTest`.
- **Cost:** See [the related bug](../latency/flood-accepted-after-source-restart.md).
