# After a job update named the stream column, an overlap was sent again

- **Found by:** an independent model tester (files).
- **Symptom:** 500 labelled events of a sliding export trained twice.
- **Cause:** The index had their keys with the stream `default`, and rows were looked up only under the current columns.
- **Fix:** Each row is also looked up under the other stream and id columns that its file has. Such a match is skipped only if the values are equal, and else refused. A reservation records its columns, so that the ids of two columns are not taken for each other; before, `--skip-committed` could drop a row that way.
- **Tests:** `SkippedRowsTest.findsAnOverlapUnderTheStreamColumnOfAnEarlierJob` and `comparesNoIdWithThoseOfAnotherColumn`, `ProduceHistoryTest`.
- **Cost:** One more lookup per row and set of columns, and one more sync per run. `replay --skip-committed` compares only the current keys.
