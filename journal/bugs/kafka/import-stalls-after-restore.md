# A running import stalled after a restore of the cluster

- **Found by:** an independent model tester (restores).
- **Symptom:** An import that was not stopped for a restore sent no further event, with `/health` at 200.
- **Cause:** Its producers [were refused until their timeout](../clients/producer-waits-after-restore.md). An idle shard also sent no request, so it never learned that its events were gone. And if the backup preceded the import's first start, the shards would continue under producer ids that the next start cannot find, which repeats their events.
- **Fix:** An idle shard commits its cursor every 5 s. That fails after a restore, and the shard resumes at the restored offsets. Each start of a shard verifies the import's origin, and exits with the cause if that is gone.
- **Test:** `ImportRestoreCases`.
- **Cost:** One commit per idle shard every 5 s, and one read per start of a shard.
