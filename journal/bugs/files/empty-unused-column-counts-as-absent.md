# A file without ids was not sent if an unused column was empty in one input

- **Found by:** an independent model tester.
- **Symptom:** Two files had equal events, and `NA` and `EU`, or a date and nothing, in an unused column. The second gave "Nothing to send".
- **Cause:** `ColumnDigests` omitted a column of only missing values, so it counted as added or removed.
- **Fix:** Every named column has a hash.
- **Test:** `SkippedRowsTest.refusesAFileWithoutIdsWhoseUnusedColumnHasValuesInOnlyOneInput`.
- **Cost:** 8 bytes of cursor per empty column. A file without ids is refused once such a column is filled in for committed rows, like any other change of an unused value.
- **Open:** `2027.1` and `2027.10` are still equal, as are `NA` and an empty field (`refusesAFileWithoutIdsWhoseUnusedCodesAreEqualAsNumbers`, an expected failure).
  The second file has exactly the bytes that a spreadsheet writes for the first, so no rule can both refuse it and recognize a file that was saved again.
  Hashing the text was rejected for that reason, and not built: `recognizesAFileWithoutIdsWhoseUnusedColumnsAreOnlyReformatted` requires `1234.50` to equal `1.2345e3`.
