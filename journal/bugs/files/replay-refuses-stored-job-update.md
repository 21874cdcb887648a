# `replay` refused a job update that an earlier release had applied

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an upgrade, `replay` exited 1 for results that the earlier release verified, if an update had swapped the label's classes.
- **Cause:** `ReferenceRun` applied the stricter rule for new updates to one in the history.
- **Fix:** It checks only the loss and the size of a micro-batch. `job update` and the sinks still check the columns.
- **Test:** `InputColumnsTest.aReferenceRunAppliesAnUpdateThatSwappedTheClasses`.
- **Cost:** None.
