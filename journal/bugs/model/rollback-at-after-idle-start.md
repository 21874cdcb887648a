# `model rollback --at` refused a time before a late first event

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** On a cluster that was idle for its first 10 minutes, the command failed and named version 0.
- **Cause:** [Version 0 was selected](rollback-at-time.md) only if the next kept version was from the sinks' first 10 minutes. The metadata could not tell an idle start from versions that were evicted.
- **Fix:** Each checkpoint inherits the time of the first entry from its predecessor. Version 0 is selected up to 10 minutes after that time, the precision of the periodic versions.
- **Test:** `KeptModelsTest`, and `WallClockTest.restartedSinksKeepTheTimeOfTheFirstEntry`.
- **Cost:** 8 bytes per checkpoint. A cluster whose first event an earlier release scored has no such time, so it [selects version 0 only by number](rollback-at-after-two-upgrades.md).
