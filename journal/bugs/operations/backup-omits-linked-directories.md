# The documented backup omitted directories behind a symbolic link

- **Found by** an independent model tester (the operator's tools).
- **Symptom.** `prod/data` was a link to another volume. The backup exited 0 and replaced the earlier archive. After the loss of that volume, the restore exited 0 and started an empty cluster.
- **Cause.** `tar` stored the link, and not its target.
- **Fix.** The command has `--dereference`.
- **Test.** `BackupProcedureTest.aBackupHasTheFilesBehindASymbolicLink`.
- **Cost.** A restore creates plain directories in place of the links.
