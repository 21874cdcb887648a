# `produce` ignored the label values of a column that had been a feature

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** `yes` was committed as 1, although it was the `negative_label`.
- **Cause.** Among the merged features of all jobs, the feature hid the label of the same name.
- **Fix.** The label values come from the resolved job. Values that are no booleans needed [a second fix](removed-feature-still-parsed.md).
- **Tests.** `ProduceAfterJobUpdateTest.appliesTheLabelValuesToAColumnThatWasAFeature`.
- **Cost.** None.
