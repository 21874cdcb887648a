# A file without ids is refused once its unused numbers are saved in another form

This bug is open. Commit 205fe471 accepted these files, because it [ignored unused columns](daily-file-without-ids-not-sent.md), which lost rows.

- **Found by:** an independent model tester.
- **Symptom:** `produce` exits 1 and names the column after pandas has rounded its floats of 17 digits, or after `1,250` has become `1250` in a file that shows no decimal mark. Nothing is lost or repeated.
- **Cause:** The cursor has one hash per column, under one reading of its numbers.
- **Not built:** hashing rounded numbers, which would equate long ids that differ in their last digits, and so skip new rows. A hash for each reading would fix the second case, and needs a larger cursor.
- **Cost of the comparison:** for 2 million rows with 8 unused columns on a busy machine, 20 to 29 s of CPU time instead of 9 to 18, and 1.8 to 3.1 GiB instead of 0.8. Without unused columns, the difference was within the noise.
- **Test:** `SkippedRowsTest.resumesAFileWithoutIdsWhoseUnusedNumberWasSavedInAnotherForm`, an expected failure.
