# A derived job could not learn very large or very small labels

- **Found by:** an independent model tester.
- **Symptom:** With labels near 2e7, all hashed weights stopped at ±2^20, and the RMSE was 6 times that of categories. With labels near 1e-9 they stayed 0.
- **Cause:** Only `learning_rate` followed the labels. Six constants did not: the range and the grid of hashed weights, the limit of a residual, the grid of gradient terms, the 1e-10 in each step, and FTRL's beta.
- **Fix:** The job has a `label_scale`, a power of two that multiplies all six, and `job init` derives it. With the labels and the rate multiplied by it, every prediction is multiplied exactly. The default 1 keeps the bits of stored jobs. A job update with another scale needs cluster version 6.
- **Rejected:** Dividing the labels and multiplying the predictions. Exported weights and `learning_rate` would have changed their unit, which a client of an earlier release cannot know.
- **Test:** `LabelScaleTest` and `DefaultQualityTest.learnsLabelsOfAnyScale`.
- **Cost:** A key of the job file, a field of `JobEntry` and a flag of the row parameters. A change of the scale resets the hashed weights. A job that was not derived needs the key, as it needs its own learning rate.
