# `--skip-committed` repeats rows of a file that lacks the earlier id column (open)

- **Found by:** an independent model tester.
- **Symptom:** The job named another id column, and the next export lacked the earlier one. Its overlap with an earlier input was sent again without a note, even after `produce` had run on that input again.
- **Cause:** The index has only the keys under the columns with which a row was sent.
- **Test:** `SkippedRowsTest.repeatsNoRowOfAFileThatLacksTheEarlierIdColumn`, an expected failure.
- **Rejected:** Counting such inputs as not indexed. A renamed id column looks the same, and its overlaps are found today. Those files would be refused, with no way to index the earlier input.
- **Not tried:** Indexing an input under the current columns too when `produce` runs on it again. A reservation has one `KeyForm`, and a token names one reservation, so this needs a change of the index.
