# `consume` told the user to discard an intact output

- **Found by** an independent model tester.
- **Symptom:** after a restore, the refusal of an output of 205fe471 said "Discard the rows from offset 0 on". They were correct, and the only copy.
- **Cause:** that release stores only the last token, which cannot verify the rows of an earlier segment. [The check](consume-mixes-histories.md) reported them as diverged.
- **Fix:** the refusal says that the rows are unverified and must be kept. The `--first-offset` that it names publishes the hidden file's committed rows instead of dropping them.
- **Test:** `ConsumeRestoreTest.rowsThatNoTokenVerifiesAreKept`.
- **Cost:** such an output is still refused once, and an `--output` file must be moved away.
- **Rejected:** continuing without a refusal. The state file and the cluster's answers are the same if an older backup was restored first, and the rows then are of another history.
