# One missed controller undid the second restore of a backup

- **Found by** an independent model tester (backups).
- **Symptom:** a file was restored a second time, on every host but that of one controller. The cluster continued the history of the first restore, on disks without its results.
- **Cause:** the restore's segment token is drawn during the backup, so every restore writes the same history mark. That is a prefix of the first restore's log.
- **Fix:** the restore's mark also has the node's incarnation, and the node opens no session until it has synced a later mark. So a log in which it has a later session continues another restore.
  Starting controllers count the mark as missing from that log. If they are already running, the node exits.
- **Tests:** `RestoreTest.continuesNoLogOfAnEarlierRestoreOfTheSameBackup` and `stopsARestoredNodeBesideRunningControllersOfAnEarlierRestore`.
  `startsAfterAPowerLossDuringTheFirstStart` fails if the session does not wait for the mark.
- **Cost:** one sync before the first session of a restored node. A node that has run since the restore cannot be restored again on its own; empty it instead.
- **Rejected:** a random token per restore, which the hosts could share only through a further argument. Also a mark that refutes every longer log:
  a power loss after the controllers' first entry, or a node that starts late, would then stop the cluster.
- **Regression of the first fix,** found by an independent model tester: a disk copy from just after the only restore has the same mark, so its node exited, and one such host kept the cluster down after a power loss.
  Each restored node now gets a random id, which its session keeps (`RestoreTest.admitsADiskCopyFromJustAfterTheOnlyRestore`). Such a copy is still refused at cluster version 5, or if the node crashed between replacing its mark and opening its session; emptying it helps.
