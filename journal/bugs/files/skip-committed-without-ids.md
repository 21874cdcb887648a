# `produce --skip-committed` skipped rows of another file without ids

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** 100 of 150 rows were never sent, with exit code 0, although only the path matched.
- **Cause:** Without an id column, every leading event has the id 0, so the comparison of ids always succeeded.
- **Fix:** Such a file must share a whole leading event.
- **Test:** `InputIdentityTest.skipsByNoCountIfOnlyThePathOfAFileWithoutIdsMatches`.
- **Cost:** If both leading rows were corrected, it needs `--producer-id`.
