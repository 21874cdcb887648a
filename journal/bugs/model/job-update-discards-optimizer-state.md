# A job update discarded optimizer state that still applied

- **Found by:** an independent model tester.
- **Symptom:** After `learning_rate` changed from 0.3 to 0.31, the weight of a small feature no longer shrank when the feature grew 100-fold. The log loss was 8.3, and no note named the cause.
- **Cause:** `ModelConverter` copied the whole state only between equal optimizers, and otherwise only n. So `adaptive` lost both magnitudes of each feature, also in a rollback, an import and a challenger's start. Under `l1`, `ftrl` lost the z of each weight of 0. A new offset kept the magnitudes unchanged, so the weight of a small feature shrank although the intercept had compensated it.
- **Fix:** `Optimizer.convertState` converts every other variable between optimizers of one type. A `JobEntry` records the `ConversionRule` of its update, which is the new one from cluster version 6 on. Results do not record the rule, so `replay` applies both at each change, and keeps each run until it disagrees with the results or equals another.
- **Failed attempt:** `replay` first applied both rules to every run, so updates that each rescaled another feature doubled the runs. An independent model tester found that. A cluster never leaves version 6, so an update now adds one run.
- **Rejected:** Multiplying the weight scale by `s / s'` alone. From 1 on it is not the largest value, so after a larger `scale` the next values would seem to have grown, and shrink the weight. A key in the job file would have made the user's own file differ from the cluster's job in `replay`.
- **Test:** `AdaptiveOptimizerTest.keepsThe*`, `ModelConverterTest.ftrlKeepsTheLinearTermOfAWeightOfZero` and `ReplayCommandTest.acceptsTheConversionRuleOfEitherClusterVersion`.
- **Cost:** One field of `JobEntry`. Until an upgrade is finalized, updates keep the earlier rule. `replay` copies the model at each change, and computes a micro-batch once for each run that is still possible.
