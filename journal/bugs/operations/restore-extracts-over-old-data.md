# The documented restore extracted the backup over the damaged directory

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The restore exited 0, `consume` failed with `DATA_LOSS`, and the producer ids counted the rows from after the backup as committed.
- **Cause:** When `cluster stop` failed, as without `cluster.yaml`, the procedure skipped `mv` and still ran `tar`. The controllers then had the later history, and the sinks the backup's results.
  The backup likewise went on after a failed stop, and overwrote the earlier archive.
- **Fix:** The restore extracts only into a directory that it creates. The backup ends at a failed step, and replaces the archive by a rename.
- **Test:** `BackupProcedureTest` runs the manual's commands.
- **Cost:** None. Nodes cannot detect a directory that an operator mixes in this way; they report the missing results.
