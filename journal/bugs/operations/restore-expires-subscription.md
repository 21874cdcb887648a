# A restored cluster expired a subscription that was keeping up

- **Found by** an independent model tester (backups).
- **Symptom:** a backup started while 120,000 events were unscored, with a `max_lag` of 100,000. The restored cluster expired the subscription at its start, and released the results.
- **Cause:** the restored state has the checkpoint after the scoring, but the positions from before it.
- **Fix:** from cluster version 6 on, the lag starts no earlier than the offset of the last restore. Replicas of version 5 must keep their rule, so the restore raises a backup of version 5 to 6 if a subscription would expire.
- **Tests:** `RestoreTest.expiresNoSubscriptionForTheResultsOfTheBackup`, and `keepsTheClusterVersionOfABackupWithoutALaggingSubscription`.
- **Cost:** an abandoned subscription retains the backup's results until `max_lag` further events are scored. A cluster whose version was raised cannot return to commit 205fe471.
- **Rejected:** raising `max_lag` in the restored state. It would stay raised, and a repeated `subscription create` would fail.
