# `replay` failed a file that had grown after its label column changed

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** Correct results gave a mismatch under every `--input-epoch`.
- **Cause:** `produce` sends later rows with the current columns, but `replay` read all ranges of a file with one set.
- **Fix:** Each range has its own reader and job. After a job update, a mismatch names `--input-epoch`.
- **Test:** `ReplayCommandTest.readsEachRangeOfAnInputWithTheColumnsOfItsEpoch`.
- **Cost:** The file is read once per range, so several ranges need a regular file.
