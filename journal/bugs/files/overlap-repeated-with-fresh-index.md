# `--skip-committed` repeated an overlap when the index was new

- **Found by:** an independent model tester (files).
- **Symptom:** A sliding export from a new container trained 500 labels twice, with only a note.
- **Cause:** An unindexed input was compared by its first and last key. The first had left the window, and the last had gained a label.
- **Fix:** `--skip-committed` exits 1 while an input is unindexed, unless `--allow-unindexed-inputs` is passed. Without the option, the boundaries also match with the other presence of a label, unless the cursor shows that the input has labels in all rows or in none.
- **Tests:** `SkippedRowsTest.refusesASlidingExportWhoseEarlierInputIsNotIndexed`, `ProduceHistoryTest`.
- **Cost:** Machines with separate indexes need the new option. **Still open:** without `--skip-committed`, an excerpt from the middle of an unindexed input is sent again (`InputOverlapTest.refusesAnExcerptFromTheMiddleOfAnInputOfAnotherMachine`).
- **Rejected:** Refusing every run while an input is unindexed, which stops each second machine and each upgraded cluster. Ranges of ids in the cluster are untried.
