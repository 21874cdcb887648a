# Shard readers used up the limit of subscribers without a filter

- **Found by:** an independent model tester.
- **Symptom:** Beside 400 readers of 1 of 16 shards, the first subscriber without a filter was refused.
- **Cause:** `SubscriberBudget` recognized a filtered call by the `filtered` field of its first response. The notices of a large shard lack it, so each such call reserved 1 MiB.
- **Fix:** A call for the notices of shards is admitted as a filtered one.
- **Test:** `SubscriberLimiterTest.theNoticesOfShardsLeaveTheBuffersToUnfilteredSubscribers`.
- **Cost:** Those notices pass through the writer thread, like the results that they announce.
