# The cache of tables evicted the versions of later checkpoints

- **Found by:** an independent model tester, by reading. It needs over 32 MiB of versions in flight, and was repeated only in a unit test.
- **Symptom:** No checkpoint had a table in memory, so none was proposed, and no input was released while the window stayed that large.
- **Cause:** `TableCache` evicted from the oldest version up to the checkpoint's. A new or reset model has no table, so nothing stopped the eviction, and the next checkpoint's table was gone too. A rollback to the checkpoint's table did the same, because it moved that entry to the end.
- **Fix:** Each version has the micro-batch at which the update chain reached it. Those between the checkpoint and the chain's position stay.
- **Test:** `TableCacheTest.keepsTheVersionsInFlightWhileTheCheckpointHasNoTable` and `keepsTheVersionsInFlightBeforeARollbackToTheCheckpointsTable`.
- **Cost:** None. The window retains those versions anyway.
