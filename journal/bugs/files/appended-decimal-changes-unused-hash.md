# `produce` refused a file without ids after a row with a decimal number was appended

- **Found by:** an independent model tester.
- **Symptom:** An unused column had `"1,250"`, and the appended row had the file's first decimal point. `produce` exited 1 and named that column. Commit 205fe471 sent the row.
- **Cause:** The hash covered such a value under the detected decimal mark, which later rows can change.
- **Fix:** `ColumnDigests` has hashes for each reading of these values, none of which depends on the detection. The cursor stores those of the input's own reading, and matches any.
- **Test:** `SkippedRowsTest.resumesAFileWithoutIdsWhoseAppendedRowShowsTheDecimalMark`.
- **Cost:** A second hash per such value, and up to two more running hashes per unused column. An unused column of values such as `1,250` equals both one of 1250 and one of 1.25.
- **Rejected:** One fixed reading. It refuses the file once a spreadsheet has removed the thousands marks, or has changed the decimal mark.
