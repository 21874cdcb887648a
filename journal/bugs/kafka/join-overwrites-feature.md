# The join overwrote a feature named `served_prediction`

- **Found by:** an independent model tester of edge cases.
- **Symptom:** In 100 of 100 labelled events, the feature had the model's prediction.
- **Cause:** `JoinJson` used the name without asking the job what it denotes.
- **Fix:** The field is replaced only if it denotes the served prediction.
- **Test:** `JoinFormatTest.keepsAFeatureNamedServedPrediction`.
- **Cost:** Such a job gets no served prediction.
