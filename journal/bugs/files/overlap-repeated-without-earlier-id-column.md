# `--skip-committed` repeated rows of a file that lacks the earlier id column

- **Found by:** an independent model tester.
- **Symptom:** The job named another id column, and the next export lacked the earlier one. Its overlap with an earlier input was sent again without a note, even after `produce` had run on that input again.
  A new id that equalled one of the earlier column was skipped.
- **Cause:** The index had only the keys under the columns with which a row was sent, and took any other column for the same one, renamed.
- **Fix:** A reservation records the names of the input's columns. An input that had the file's key column outside its own key counts as not indexed, so `--skip-committed` refuses.
  A run on that input adds a supplement: a second reservation of its committed rows, under the current columns. The earlier keys still count.
- **Tests:** `SkippedRowsTest.repeatsNoRowOfAFileThatLacksTheEarlierIdColumn` and the three tests after it fail without the fix. The next two cover a refused input and a rename.
- **Cost:** 4 bytes per column in each reservation record, and 24 bytes per row in a supplement. If the earlier input is gone, or the file has only a key column that the job no longer names, `--skip-committed` needs `--allow-unindexed-inputs`.
  Without `--skip-committed`, the input is only named, like any other that the index lacks.
- **Rejected:** Requiring the same key columns of every input. That refuses the files after a plain rename. Replacing the earlier keys, which leaves a row without any key if its new id is empty.
- **Open:** If the earlier input lacks the new id column, and the file lacks the earlier one, no id connects their rows. The headers are those of a plain rename, so the overlap is repeated (`repeatsNoRowOfAFileThatSharesNoIdColumnWithTheEarlierInput`, an expected failure).
  A reservation of an earlier release has no names, so it counts as renamed until `produce` runs on its input again.
