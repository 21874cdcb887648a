# `model rollback --at` discarded all training of a cluster that b1ccc64b had upgraded from 0.2.0

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** A time at which version 40 was current, just before the first upgrade, selected version 0 and exited 0. b1ccc64b refused that time.
- **Cause:** b1ccc64b started the uptime at 0 at the upgrade, so the later versions passed for the cluster's first ones.
- **Fix:** A time selects version 0 only if the cluster has recorded the time of its first entry.
- **Test:** `KeptModelsTest.selectsNoVersionBeforeTheKeptOnesWithoutTheTimeOfTheFirstEntry`.
- **Failed attempt:** [Advancing the uptime at the upgrade](rollback-at-after-upgrade.md) helps only if this release performs it.
- **Cost:** A cluster that b1ccc64b created still refuses a time before its first kept version, and needs `--version 0`. Its metadata can equal that of an upgraded one, because b1ccc64b saved the last version of 0.2.0 only if the next checkpoint came after 10 s of uptime.
