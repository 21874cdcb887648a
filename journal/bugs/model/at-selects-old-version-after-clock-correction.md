# `--at` selected an old version after a sink's clock was corrected

- **Found by:** an independent model tester (review of the server's fixes).
- **Symptom:** The sinks saved version 8 with clocks that were 2 hours ahead, and computed version 12 after their correction. On the idle cluster, `model export --at` a later time returned version 4 without an error.
- **Cause:** [Raising a version's time to its predecessor's](pair-outage-reported-as-wrong-clock.md) is bounded by its report time. A sink's latest state has none, so the bound was the current time. That state was then after every past time, and the check for disordered clocks looks only before the selected version.
- **Fix:** The latest state takes the report time of the cluster's checkpoint once that has reached it. Before that, a predecessor with a future time does not raise it. `--at` then reports the wrong clock.
- **Test:** `WallClockTest.anIdleClusterDoesNotHideItsLatestVersionAfterAClockThatWasAheadIsCorrected`, `KeptModelsTest.aPredecessorWithAFutureTimeDoesNotHideAVersionBeyondTheCheckpoint`.
- **Cost:** None.
