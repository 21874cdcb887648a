# `model rollback --at` refuses a time before a late first event

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** On a cluster that was idle for its first 10 minutes, the command fails and names version 0.
- **Cause:** [Version 0 is selected](bug-rollback-at-time.md) only if the next kept version is from the sinks' first 10 minutes. The metadata cannot tell an idle start from versions that were evicted.
- **Fix:** Open. It needs the time of the first event in the replicated metadata, which was not tried. `--version 0` works.
- **Test:** `KeptModelsTest.selectsTheInitialVersionAfterAnIdleStart`, an expected failure.
