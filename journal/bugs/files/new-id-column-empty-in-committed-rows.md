# `produce` refused a grown file whose new id column was empty in the committed rows

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** After a job update had named a new id column, or the file had gained `event_id`, no later row was sent until the old rows had invented ids.
- **Cause:** The committed rows are read again for the next cursor, and the parser refused an empty id wherever it was.
- **Fix:** The parser only records an empty id. It is refused in a row that is to be sent; a committed row is hashed with its row index, as in a file without ids. `replay --input-epoch` reads the rows before a restart likewise.
- **Tests:** `ProduceAfterJobUpdateTest.resumesAFileWhoseNewIdAndStreamColumnsAreEmptyInTheCommittedRows`, `InputIdentityTest.resumesAFileThatGainsAnIdColumnWhichIsEmptyInTheCommittedRows`, `ReplayCommandTest.readsEachRangeOfAnInputWithTheColumnsOfItsEpoch`.
- **Cost:** None.
