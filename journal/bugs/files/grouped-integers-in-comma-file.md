# `1.250` beside `980` was read as 1.25 in a comma-delimited file

- **Found by:** an independent model tester (files).
- **Symptom:** The large values of a column were 1,000 times too small. With semicolons, the file was refused.
- **Cause:** A comma as the delimiter counted as proof of a decimal point.
- **Fix:** Such a column is refused as ambiguous, unless another column shows a decimal point.
- **Test:** `SavedFormsTest.refusesGroupedIntegersInACommaDelimitedFileWithoutDecimalPoints`.
- **Cost:** A file that really means 1.25 needs `--decimal-mark point`.
