# A file whose ids had lost their leading zeros was sent again

- **Found by:** an independent model tester (files).
- **Symptom:** Labels were filled in by a program that saved `00000123` as `123`. With `--skip-committed`, 800 labels trained twice.
- **Cause:** An input is recognized without the zeros, but its keys have them.
- **Fix:** A reservation records the widths of its padded ids, and each row is looked up in those spellings. A match with equal values is refused. For an earlier index, which has no widths, the cursor is compared before rows are skipped by keys.
- **Tests:** `SkippedRowsTest.refusesSentRowsWhoseIdsHaveLostOrGainedLeadingZeros`.
- **Cost:** One lookup per row and indexed spelling, and one more pass over a file that is skipped by keys.
- **Rejected:** Skipping such rows. `007` and `7` are different ids, and their results could not be joined.
