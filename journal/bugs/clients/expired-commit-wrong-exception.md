# A commit on an expired subscription threw the wrong exception

- **Found by:** an independent model tester (clients).
- **Symptom:** A handler for `OffsetReleasedException` did not run.
- **Cause:** Commits and creations did not convert `OUT_OF_RANGE`.
- **Fix:** Both clients convert it.
- **Test:** `SubscriberTest`, `test_subscriptions.py`.
- **Cost:** None.
