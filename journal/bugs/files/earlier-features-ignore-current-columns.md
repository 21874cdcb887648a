# `produce` ignored the current columns of a file with earlier features

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** Ids became row indexes, and labels were dropped, with exit code 0.
- **Cause.** Names were resolved only with the jobs up to the one whose features matched.
- **Fix.** The newest names that the header has are used.
- **Tests.** `ProduceAfterJobUpdateTest.readsTheCurrentColumnsOfAFileWithEarlierFeatures`.
- **Cost.** None.
