# `--skip-committed` compared nothing in a new file without ids

- **Found by:** an independent model tester (files).
- **Symptom:** 5,000 rows that two exports shared trained twice, with exit code 0.
- **Cause:** Rows without ids have no keys, and the option was ignored.
- **Fix:** The option refuses a new input without ids.
- **Tests:** `SkippedRowsTest.skipsNoChangedRowWithoutIdsUnlessTheProducerIdIsNamed`.
- **Cost:** A script must omit the option at the first run of such a file. Without it, every row is still sent: two equal rows can be two events, so no rule can tell an overlap from a repetition.
