# `consume` lost rows after a truncation that left some bytes

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by** two independent model testers, of the file commands and of edge cases.
- **Symptom.** The 100 rows between a copy and the truncation were in no file if the truncation kept the header, or if `consume` was killed
  after a write that raced with the truncation had left a hole.
- **Cause.** A file with only the header counted as unrotated, and any nonempty file as restored. The state that held the rows was then cleared.
- **Fix.** The output is unrotated only if it has its first row. A hole at the start or after the header is cut off by the recovery, so a kill
  changes nothing. Missing committed rows that cannot be restored are saved, whatever the file holds.
- **Tests.** `RotationRecoveryTest.restoresTheRowsAfterATruncationThatKeepsTheHeader` and `savesTheRecentRowsIfTheyCannotBeRestoredAfterTheHeader`,
  `RotationRaceTest.restoresTheRowsAfterAWriteHasLeftAHole`.
- **Cost.** None.
