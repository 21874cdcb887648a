# `model rollback --at` discarded all training after an upgrade from 0.2.0

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** A time 2 s after version 40 was computed, just before the upgrade, selected version 0 and exited 0.
- **Cause:** 0.2.0 recorded no times, so the uptime began at 0 and the later versions [passed for the first ones](rollback-at-time.md).
- **Fix:** The uptime continues from one day at such a checkpoint. The time is then refused, and the last version of 0.2.0 is kept for 7 days.
- **Test:** `UptimeClockTest`.
- **Cost:** None. A cluster that b1ccc64b had upgraded needed [a second fix](rollback-at-after-two-upgrades.md).
