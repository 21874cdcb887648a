# `consume` discarded its recent rows after a deletion between two runs

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by** a model that read this journal.
- **Symptom.** The output was copied to another directory, grew, and was deleted while `consume` was stopped. The next run printed nothing, and overwrote the only copy of the later rows, in the state file.
- **Cause.** An absent output without an archive was assumed to be moved.
- **Fix, partial.** The run first saves the last 64 MiB of rows as `.FILE.recovered`, and names that file on standard error. It is hidden and replaced each time, so regular moves neither fill the disk nor repeat rows for a reader of `*.csv`.
- **Why the rows are not restored.** A move to another file system is a copy and a deletion, so it leaves the same directory as `rm`. Restoring would repeat rows after every such move, and exiting 1 would fail it, although the manual allows it.
  [A hard link](../files/copy-rows-not-restorable.md) distinguishes only moves within a file system, and breaks gzip.
- **Tests.** `ConsumeCommandTest.savesAndReportsTheRowsOfAFileThatWasDeletedBetweenTwoRuns`. The restoration stays an expected failure in `RotationRecoveryTest`.
- **Cost.** After such a move or deletion, the start writes and syncs up to 64 MiB, which stay on the disk.
