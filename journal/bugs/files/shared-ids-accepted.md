# Rounded ids and `NA` were accepted as text ids

- **Found by:** an independent model tester.
- **Symptom:** Ids such as `3.40434161094012e+17` or `NA` were sent. Unrelated rows then shared a key, so `--skip-committed` skipped new rows.
- **Cause:** The pattern of a rounded id covered only Excel's spelling, and only a blank id counted as missing.
- **Fix:** Both are faults of an uncommitted row, so a file that was sent with them still resumes and replays. A rounded code in a text column is refused too. `1e+05`, which R writes, is exact and stays a text id.
- **Test:** `TextJobTest.refusesAnIdOnlyInAnUncommittedRow` and `refusesARoundedCodeOnlyInAnUncommittedRow`.
- **Cost:** A CSV cannot have the id `NA` or `None`.
