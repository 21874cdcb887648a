# A new daily file without ids was silently not sent

- **Found by:** an independent model tester (files).
- **Symptom:** Two timetables differed only in `date` and `time`, which are no features. The second gave "Nothing to send".
- **Cause:** The cursor hashed only the events. `--skip-committed` also skipped changed rows without ids by count, if the first event was equal.
- **Fix:** The cursor of an input without ids has a hash of each column that its events do not determine, categories included. A file is refused if both it and the cursor have a hash that the other lacks. Changed rows without ids are skipped only under a named producer id.
- **Tests:** Four tests of `SkippedRowsTest` whose names contain `WithoutIds`, and `ProduceHistoryTest`.
- **Cost:** Cursor version 17, with 8 bytes per such column, and the time to hash them. A file without ids whose dates were reformatted needs `--skip-committed --producer-id`. An earlier cursor has no such hashes, so it still matches by its events alone.
- **Rejected:** Sending such a file, which repeats one whose dates a spreadsheet has reformatted. Hashing the columns of inputs with ids: the key already identifies the row, and a corrected file would no longer resume.
