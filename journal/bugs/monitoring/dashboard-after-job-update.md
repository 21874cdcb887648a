# The dashboard judged a new job by the earlier job's figures

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After `job update` it said that the model beats the base rate, before any label had arrived.
- **Cause:** Only an import or a rollback restarted the figures.
- **Fix:** A job update restarts them too.
- **Test:** `ModelChangeTrackerTest`.
- **Cost:** The model metrics are NaN from a job update until the next values.
