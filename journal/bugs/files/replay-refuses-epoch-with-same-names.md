# `replay --model` refused the epoch of a producer if no name had changed

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** After an update of only a scale, the documented `--input-epoch a.csv=0` failed for correct results.
- **Cause.** The export then has no `earlier_jobs`, and `replay` required an entry for the epoch.
- **Fix.** An epoch before all known jobs takes the first of them.
- **Test.** `ReplayCommandTest.acceptsAnEpochFromBeforeAModelWhoseNamesNeverChanged`.
- **Cost.** For the export of an earlier release, a missing `--earlier-job` is named at the first mismatch, and no longer at the start.
