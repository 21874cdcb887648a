# An idle producer closed normally after a restore had discarded its events

- **Found by** an independent model tester.
- **Symptom:** `produce -` printed 2,000 acknowledged events and exited 0, and the cluster had 1,000.
- **Cause:** only a later request detected the gap.
- **Fix:** unless it waits for a commit, `close` reads the sequence of its own epoch, the new `owner_sequence`, and fails if that is lower or no source answers. The id's sequence would not do,
  because a successor can raise it. Asking only after a reconnection was rejected: a suspended process or a silent connection shows none in time.
- **Tests:** `ProducerRestoreTest`, `ProducerTest.closeFailsIfNoSourceConfirmsTheAcknowledgedEvents`, `test_restore.py`.
- **Cost:** one log entry for each `close`. It fails after its timeout while the cluster is down, and if the id was deleted or opened more than 16 times since.
