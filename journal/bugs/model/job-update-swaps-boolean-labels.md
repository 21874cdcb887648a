# `job update` accepted a swap of boolean classes

- **Found by:** an independent model tester (files).
- **Symptom:** `yes` was class 1 before an update and class 0 after it, with the weights kept.
- **Cause:** A job without label values was taken to read only 0 and 1, and column names were compared more strictly than headers are.
- **Fix:** The check covers every standard spelling, in both directions, and uses the comparison of headers.
- **Test:** `InputColumnsTest`.
- **Cost:** `replay` also refuses a history that has such an update.
