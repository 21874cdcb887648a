# `--skip-committed` dropped a row whose id was the row index of a committed row without an id

- **Found by:** the developer, while fixing [rows that were sent without ids](rows-sent-without-ids-repeated.md).
- **Symptom:** A file gained an id column that was empty in its committed rows, and was resumed. `--skip-committed` then skipped the new event with the id 1 of another file, and exited 0.
- **Cause:** The reader gives a committed row with an empty id its row index, so that the cursor's hash stays the same. The index stored that as the row's key.
- **Fix:** The reader records which ids are empty, and those rows get no key.
- **Tests:** `SkippedRowsTest.indexesNoKeyOfACommittedRowWhoseNewIdIsEmpty` and `indexesNoKeyOfACommittedRowWhoseAddedIdColumnIsEmpty`, with real nodes.
- **Cost:** One range in the heap per run of empty ids. An existing index keeps such keys until it is rebuilt.
- **Still open, found by an independent model tester:** If the ids of those rows are filled in later, `produce` refuses the file and advises `--skip-committed`, which finds no keys and repeats the rows. Commit 205fe471 does so too. A refusal needs a cursor that records rows without ids (`repeatsNoCommittedRowWhoseEmptyIdIsFilledIn`, an expected failure).
