# `consume` published rows that the next reader repeated

- **Found by:** an independent model tester.
- **Symptom:** `consume --output-directory` stopped between a sync and its commit. After a division or a fence, and once the new readers had advanced, it finished its hidden file with the uncommitted rows.
- **Cause:** The cluster did not record where the new readers had started, so their current position was the only bound on the last commit.
- **Fix:** From cluster version 7 on, a subscription has its `division_offset`, and a shard the last commits of its last 8 `fenced_readers`. `consume` finishes its file exactly there.
- **Tests:** `ConsumeCommandTest.publishesNoUncommittedRowOfAKilledRunAfterADivision` and `publishesNoUncommittedRowOfAFencedRun`, with real nodes, and two cases of `SubscriptionShardsTest`.
- **Cost:** Up to 160 bytes per shard in a snapshot and in a list of the subscriptions.
- **Still open:** A killed run forgets its reader token, so the next run on that output takes another reader's commits for its own (`publishesNoUncommittedRowOfAKilledRunAfterAnotherReaderHasReadItsShard`, an expected failure).
  Storing the token in the state file was rejected: a run of the previous release would commit without replacing it, and the next run would then delete committed rows. It needs a new format of that file. An `--output` file is never shortened, so it keeps such rows too.
