# `produce` resumed another file after a job update of the id column

- **Found by:** an independent model tester.
- **Symptom:** A file started with all events of an earlier input, but had other values in the column that the job now named as the id. `produce` skipped those rows and exited 0. A new stream column had the same effect.
- **Cause:** The cursor of an input with ids covered only the sent fields, so nothing showed which values a later key column had had.
- **Fix:** The cursor has a hash of the unused columns (`UnusedColumnDigest`), in 6 bytes that earlier releases ignore. It is compared only if one of them has become a key column and has values in the committed rows. Added columns are allowed. A cursor without the hash cannot show the rows to be the same, so it is refused in that case.
- **Tests:** In `SkippedRowsTest`, with real nodes: `refusesNewIdsInAFileThatStartsWithAllEventsOfAnEarlierIdColumn`, `refusesNewStreamsInAFileThatStartsWithAllEventsOfAnEarlierStreamColumn` and `resumesAfterAnUpdateOfTheIdColumnOnlyByNameIfTheCursorOmitsUnusedColumns`. `resumesAFileWithIdsWhoseUnusedColumnHasChanged` is their control.
- **Cost:** With 5 million rows and two unused columns of six, `produce` took 24.0 to 28.7 s of CPU time instead of 21.7 to 24.3 (three alternating runs, on 4 shared cores). A first version that read ahead one object per row took 30.6 to 32.8 s. Files without unused columns are not affected.
  The hash is one sum, so a change of any unused column is refused once, if it coincides with the job update.
- **Rejected:** One hash per column, as for inputs without ids. It names the column, but needs a new cursor format for most files, which the previous release could not resume.
- **Limit:** After an update of the stream column, `--skip-committed` still skips a row whose earlier key and values are committed, as documented.
