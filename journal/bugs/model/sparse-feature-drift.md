# A stationary, mostly zero feature without scaling reported drift

- **Found by:** an independent model tester (second review of the file commands).
- **Symptom:** A feature that was 5000 in 3% of independent rows, and else 0, had a drift of 3 until the source restarted.
- **Cause:** [Its first 100 values](false-drift.md) were zeros, as they are in 5% of the starts, so it counted as standardized.
- **Fix:** The first 1,000 values decide. One value adds at most 100, so a drift of 2 needs nonzero values in 2% of the rows, and 1,000 independent rows lack one with a probability of 2e-9.
- **Test:** `FeatureStatisticsTest.aSparseFeatureWithoutScalingHasNoDriftAfterAnInitialRunOfZeros`.
- **Cost:** A standardized feature that drifts within its first 1,000 sampled values gets the learned reference.
