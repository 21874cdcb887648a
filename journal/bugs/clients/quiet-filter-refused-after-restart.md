# A restart made the sink refuse the readers of a quiet filter

- **Found by** an independent model tester.
- **Symptom:** `consume` of 205fe471 exited 1 at every start, and a client without a token could not reopen at its own commit. No restore had happened.
- **Cause:** [the check of stored offsets](stored-offset-without-token.md) took each controller's start between a filter's last commit and its position for a restore.
  The cluster advances that position between a reader's calls, and ignores a commit below it.
- **Fix:** below the position, only a segment that `cluster restore` wrote refuses an offset. Past the position, every controller's start still does.
- **Test:** `ConsumeRestoreTest.aRestartDoesNotRefuseAnOffsetThatAFiltersPositionHasPassed`.
- **Cost:** below the position, an offset without a token is accepted after a rollback that left no such segment, such as copied data directories, as in 205fe471.
  After `cluster restore`, a quiet filter's readers need a token or a seek until their next commit past the position.
- **Rejected:** enabling the check at cluster version 6 would refuse the same readers after the upgrade.
