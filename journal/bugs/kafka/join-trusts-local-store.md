# The join trusted a local store that it could not verify

- **Found by:** an independent model tester, by reading.
- **Symptom:** After the changelogs were replaced by ones of the same length, the join wrote an event of the discarded history. Files that missed a sync would pass as well.
- **Cause:** The [sentinel](join-keeps-state-of-restored-kafka.md) cannot show a difference within one tick of either end.
- **Fix:** Each start deletes the stores. They are no longer transactional, so a fenced task deletes them too. The file `APPLICATION_ID.format-2` is gone.
- **Test:** `JoinStateTest.discardsAStateDirectoryWhoseOffsetsAreAtTheEndOfReplacedChangelogs`. It replaces the two tests of `RestoredChangelogTest` that asserted the limit.
- **Cost:** Each start and each fencing reads a whole window: by calculation 42 GB per hour of window at 30,000 kept events/s. Not timed.
- **Limit, from the code:** A process that outlives a restore of Kafka can get back a partition that it had handed over in the 10 minutes before, or hold a standby store. Only the sentinel protects those.
