# The import checked its leader epoch after every empty fetch

- **Found by:** an independent model tester (review of the Kafka connectors).
- **Symptom:** Two writers had overlapping transactions on 64 partitions. For 100 transactions and no change of a leader, the import created 810 consumers, each of which stalled a reader.
- **Cause:** The fix in [bug-import-misses-replaced-records.md](import-misses-replaced-records.md). A poll's next offsets also list the partitions whose fetch was empty, without an epoch. That counted as a change, and replaced the last record's epoch, so the next real change went unchecked. The join had the same mistake.
- **Fix:** The import and the join compare only next offsets that have an epoch.
- **Test:** `ImportLossCases.checksNoLeaderEpochAfterAnEmptyFetch`.
- **Cost:** None.
