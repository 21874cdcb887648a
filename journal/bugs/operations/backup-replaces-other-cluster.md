# The backup of a new cluster replaced that of the lost one

- **Found by** an independent model tester.
- **Symptom:** after the loss of the cluster's directory, a start script created an empty cluster. The next `cluster backup` replaced the only backup, and exited 0.
- **Cause:** the command checked only the magic bytes of its output.
- **Fix:** it compares the history id in the output's manifest with its own, before the copy and again before the rename. It also refuses an output whose manifest is unreadable.
  The `cluster_id` would not suffice: a cluster that is formatted again keeps it.
- **Tests:** the three `BackupFileTest.replacesNoBackup...` methods.
- **Cost:** after a deliberate new start, scheduled backups fail until the old files are moved away.
