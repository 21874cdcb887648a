# `--at` selected a later version that a sink had adopted from one with a slow clock

- **Found by:** an independent model tester (review of the model history's fixes).
- **Symptom:** One sink's clock jumped back by an hour after time T, and the other sink, cut off from the processors, adopted its results. An export at T from that sink returned the current version, with 90 events that were sent after T, in 3 of 3 attempts.
- **Cause:** [A disordered time is raised to its report time](slow-clock-selects-later-version.md). Under load, the latest version has no report yet, and it took its predecessor's time instead.
- **Fix:** Such a version has the current time, which is the earliest at which it is known to exist.
- **Failed attempts:** None.
- **Test:** `KeptModelsTest.anUnreportedVersionWithAnEarlierTimeThanItsPredecessorHasTheCurrentTime`.
- **Cost:** Until its report, no past time selects a version whose predecessor a lagging sink computed later. That was already so after the report.
- **Limit:** A clock error that leaves the kept times in order still cannot be seen in them.
