# `consume` skipped new results after a restore

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by** an independent model tester of recovery.
- **Symptom.** It committed the end of a renamed file whose uncommitted rows the restore had discarded.
- **Cause.** An offset did not identify a history.
- **Fix.** The state file stores the history token before the rows that it names, and the sink verifies it before rows of an archive are skipped. A state of format 1 has no token.
- **Tests.** `ConsumeCommandTest.skipsNoResultForTheRowsOfAnotherHistory`.
- **Cost.** None.
