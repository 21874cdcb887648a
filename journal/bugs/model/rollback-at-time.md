# `model rollback --at` mishandled the earliest and future times

- **Found by:** an independent model tester (edge cases).
- **Symptom:** A future time succeeded and changed nothing. A time before the first event failed, although version 0 was the model then.
- **Cause:** Version 0 has no time and was never selected, and no upper bound was checked.
- **Fix:** A rollback refuses a future time. Version 0 is selected if the next kept version is from the sinks' first 10 minutes, the longest interval between saved versions. Selecting it always would silently discard all training for a time whose versions have expired; the refusal now names version 0.
- **Test:** `ChangeNotesTest.refusesARollbackToAFutureTime`, `WallClockTest.aTimeBeforeTheFirstEventSelectsTheInitialVersion`.
- **Cost:** None.
