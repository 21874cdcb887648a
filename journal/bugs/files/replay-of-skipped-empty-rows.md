# `replay` failed the correct results of a file whose empty rows an earlier release had skipped

- **Found by:** an independent model tester (second review of the file commands).
- **Symptom:** Results that b1ccc64b's `replay` had accepted gave a mismatch at the first empty row. Once `produce` had resumed the file past another empty row, neither release could verify them.
- **Cause:** `produce` [reads from its cursor](earlier-empty-rows-not-resumed.md) where empty rows start to count. `replay` always counted them.
- **Fix:** `--earlier-release-events FILE=COUNT` states that position, as `--input-epoch` states a restart. A failure names the option if an input has an empty row.
- **Rejected:** Inferring the position. An empty row and the row after it can have the same key and prediction, so it would need a search over the positions in every input.
- **Test:** `ReplayCommandTest.readsTheEmptyRowsOfAnInputAsEachReleaseDid`.
- **Cost:** An upgrade step for such files.
