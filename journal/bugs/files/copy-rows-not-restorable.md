# `consume` could not restore the rows that a copy lacked

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by** a model that read this journal; the manual listed it as a limit.
- **Symptom.** After `copytruncate`, committed rows were lost, with exit code 1, if power failed or if more than 64 MiB arrived between the copy and the truncation.
- **Cause.** The ring buffer of the state file was not synced, and overwrote rows regardless of copies.
- **Fix.** The buffer and its length are synced before each commit. Every 16 MiB, `consume` looks for a copy of its output. Once there is one, the
  buffer grows instead of overwriting, until the rotation.
- **No fix.** If the copy is in another directory or has an unrelated name, its end is unknown, so no choice of rows is right. A deletion while `consume` is
  stopped cannot be told from a move, after which a restoration would repeat rows. Both save the buffer as `recovered-*` and exit 1, except for [a deletion without any copy](../kafka/deletion-between-runs-is-silent.md).
  Keeping more than 64 MiB for a copy that cannot be seen would need a second copy of every output.
  A move to another file system is a copy and a deletion, so it leaves the same directory as `rm`, and the two need opposite actions.
- **Failed attempt.** A hard link to the output would tell a deletion from a move within one file system by its link count. gzip then refuses the renamed file ("has 1 other link", exit code 2), which breaks the commonest rotation.
- **Tests.** `RotationRecoveryTest.restoresTheCommittedRowsAfterAPowerLoss` and `restoresMoreRowsThanTheRingBufferHoldsAcrossARestart`.
- **Cost.** Two more syncs per commit, and each row reaches the disk twice. While a copy lies beside the output, the state file grows with the output.
