# A file without ids was not sent if an unused column was empty in one input

- **Found by:** an independent model tester.
- **Symptom:** Two files had equal events, and `NA` and `EU`, or a date and nothing, in an unused column. The second gave "Nothing to send".
- **Cause:** `ColumnDigests` omitted a column of only missing values, so it counted as added or removed.
- **Fix:** Every named column has a hash.
- **Test:** `SkippedRowsTest.refusesAFileWithoutIdsWhoseUnusedColumnHasValuesInOnlyOneInput`.
- **Cost:** 8 bytes of cursor per empty column. A file without ids is refused once such a column is filled in for committed rows, like any other change of an unused value.
- **Open:** `2027.1` and `2027.10` are still equal, as are `NA` and an empty field (`refusesAFileWithoutIdsWhoseUnusedCodesAreEqualAsNumbers`, an expected failure).
  The second file has exactly the bytes that a spreadsheet writes for the first, so no rule can both refuse it and recognize a file that was saved again.
- **Attempt:** The cursor now also has a hash of the exact text of these columns, in a field that was 0 without ids. A build that refused on it passed that test, and refused the files of `recognizesAFileWithoutIdsWhoseUnusedColumnsAreOnlyReformatted` and `resumesAFileWithoutIdsWhoseAppendedRowShowsTheDecimalMark`, which are only saved again.
  So `produce` skips the rows with a warning that names the cause and the remedy (`warnsOfSkippedRowsWithoutIdsWhoseUnusedColumnsHaveOtherText`), and exits 0. It is one hash for all columns, so the warning names none, and also follows an added or removed column. An earlier cursor gives no warning.
