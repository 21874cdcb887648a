# `consume` continued an output of a discarded history

- **Found by** an independent model tester.
- **Symptoms:** after a restore, 1,000 events had two results, and `consume` exited 0.
  - A filter's position had advanced past the restore. The manual and the refusal named that position, and `--first-offset` accepted it.
  - A newer backup was restored after an older one, so the rows below the position were of another history.
- **Cause:** `consume` verified its token only for an offset past the position, and assumed that histories agree below it.
- **Fix:** the state file keeps the tokens of the last 64 segments (`OutputHistory`). Each run verifies the rows below the last commit, or below `--first-offset`, and finds the last verifiable offset by binary search.
  The last token alone would not do: it is invalid after every restore, also when the kept rows are right. Refusals and `subscription list` name the last commit.
- **Tests:** `OutputHistoryTest`, and `ConsumeRestoreTest`'s `aFilteredReaderIsSentToItsLastCommit` and `aFileOfAnotherHistoryBelowThePositionIsRefused`.
- **Cost:** one or two more calls at each start. A state of an earlier release has one token, so after the restore of a backup from before that token's segment, its rows cannot be verified.
