# A store that had missed tombstones could pass as complete

- **Found by:** a review of the journal, which listed it as a limit.
- **Symptom:** The changelog had an id's tombstone up to 250 ms before that of the sentinel. If compaction removed only the former, an old state directory kept an event that was already written.
- **Cause:** The sentinel was replaced after a change.
- **Fix:** It is replaced before the first deletion of each tick. Only ticks delete ids, and a commit occurs only between them, so the first tombstone after any commit is the sentinel's.
- **Test:** `JoinBacklogTest.deletesTheSentinelBeforeAnIdInEachTransaction` checks the order in the changelog. No test makes a broker compact exactly that range.
- **Cost:** None.
