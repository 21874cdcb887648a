# `produce` did not resume a file whose empty rows an earlier release had skipped

- **Found by:** an independent model tester (review of the file commands); the README listed it.
- **Symptom:** The file was refused until those rows were deleted. From another path, it was sent again if it started with two empty rows.
- **Cause:** [Empty rows became events](empty-row-shifts-ids.md), but a cursor did not say how its events were counted.
- **Fix:** The cursor has the event index from which empty rows count, in bytes that b1ccc64b wrote as zeros and does not read. Zeros and the earlier formats mean that no committed event is one.
  The committed rows are read as they were sent, and later rows get their true row index, so the ids jump once. An empty row is no leading event.
- **Also fixed:** With `--skip-committed`, a count was applied to a file that had gained or lost its id column, which decides whether empty rows count. That skipped or repeated rows.
  A lost column is now counted correctly, and a gained one is refused if a committed event was an empty row. Two files that each started with an empty row counted as one.
  A row of totals that an earlier release had committed stopped every later run.
- **Rejected:** Trying both readings cannot work on a pipe, or under `--skip-committed`.
- **Tests:** `InputIdentityTest.*AnEarlierRelease*`, `*EmptyRows*`, and `ProduceAfterJobUpdateTest.countsNoEmptyRowThatARemovedIdColumnExcluded`.
- **Cost:** Two fields of the cursor. `replay` has no cursor, so it [needs the count](replay-of-skipped-empty-rows.md).
