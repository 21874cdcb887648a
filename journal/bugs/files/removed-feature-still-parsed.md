# `produce` refused text in the column of a removed feature

- **Found by:** an independent model tester (files).
- **Symptom:** After `temperature` was removed, every file with `sensor offline` in that column was refused. `replay` read its inputs by the same code.
- **Cause:** The features of earlier jobs are parsed for the cursor's hash, and the parser did not know which are sent.
- **Fix:** `JobSelection` names the sent job. Text in any other column is hashed as a missing value, and valid values keep their hash. A label whose only value is in a removed feature stays accepted: such a row may already be committed, and it was joined with its event.
- **Test:** `ignoresTextInTheColumnOfARemovedFeature` in `ProduceAfterJobUpdateTest` and `ReplayCommandTest`.
- **Cost:** None.
