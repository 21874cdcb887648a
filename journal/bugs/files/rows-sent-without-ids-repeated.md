# `--skip-committed` repeated rows that were sent before the job named an id column

- **Found by:** an independent model tester.
- **Symptom:** After a job update named an id column, a file that overlapped an input from before it was sent whole, even after `produce` had run on that input again.
- **Cause:** An input without ids was recorded nowhere, so it did not count as missing from the index. A later run read it under its earlier columns, found no keys, and marked it as indexed.
- **Fix:** `UnkeyedInputRecorder` enters such an input in the boundary pages. It counts as not indexed for a file that has its features and [an id column that the job names](unkeyed-input-missed-after-stream-rename.md), so `--skip-committed` refuses. A run on the input indexes its rows under the current columns.
- **Test:** `SkippedRowsTest.repeatsNoRowThatWasSentBeforeTheJobNamedItsIdColumn`, with real nodes.
- **Cost:** The first run of an input without ids reads the pages and updates one. Inputs that an earlier release sent are unknown until `produce` runs on them again. Without `--skip-committed`, the input is only named, like any other that the index lacks.
- **Failed attempt:** Without the condition on the features, inputs of unrelated jobs caused refusals.
- **Rejected:** Listing the producer ids, which needs the administrator's certificate.
- **Regression, found by an independent model tester:** The entries were at first in the pages of the inputs with ids. `produce` of commit 205fe471 parses the cursor of each input there that its index lacks, and cannot read that of an input without ids that has unused columns. So one such input made it refuse unrelated files with ids.
  The entries now have their own pages, which only a file with such an id column reads (`SkippedRowsTest.omitsAnInputWithoutIdsFromThePagesThatEarlierReleasesRead`). Indexing such an input still enters it in the other pages.
- **Limit:** An input that lacks the new id column cannot be read, and so not indexed, until that column is added with empty values (`indexesAnInputWithoutTheNewIdColumnOnceThatIsAddedEmpty`).
