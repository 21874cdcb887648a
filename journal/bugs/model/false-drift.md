# A stationary feature without scaling reported drift

- **Found by:** a model that read this journal; the README listed it.
- **Symptom:** With `features: [{name: km}]`, `EcstreamFeatureDrifted` fired permanently, and a real change did not show.
- **Cause:** The drift was the distance from the job's offset, also where the job states none.
- **Fix:** A feature with offset 0 and scale 1 is compared with the mean and deviation of its earlier sampled values. If [its first 1,000 values](sparse-feature-drift.md) have a root mean square of at most 2, as
  flags, categories and standardized input have, it keeps the job's reference, so a slow drift of it stays visible.
- **Rejected:** A learned reference for every feature with offset 0 would hide a slow drift of the mostly zero columns of `job init`. A reference fixed after the first window holds two seconds of a daily cycle.
- **Tests:** `FeatureStatisticsTest`.
- **Cost:** The learned reference restarts with the source, follows a slow drift, and absorbs a step after a quarter of its age. It does not know a cycle before its first period.
  A feature with only a `scale` is still measured from 0, as its job says.
