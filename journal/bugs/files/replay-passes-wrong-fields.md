# `replay` passed wrong ids and served predictions

- **Found by:** an independent model tester (files).
- **Symptom:** It said "agree bit for bit" with every `served_prediction` wrong, or every id stripped of its zeros.
- **Cause:** The column was not compared, and every file was read with the tolerance for release 0.2.0's results.
- **Fix:** Both are compared exactly. A file does not show which release wrote it, so `--results-of-0.2.0` turns that tolerance on.
- **Test:** `ReplayCommandTest.comparesTheIdAndTheServedPredictionExactly`.
- **Cost:** Results of 0.2.0 with such ids or streams need the option.
