# Tests of P5, P8 and P9 that could not fail

- **Found by:** an independent model tester, in the history of the tests.
- **Symptom:** No test in CI could fail on a time limit with real processes. `RollingUpgradeTest` did not wait for results while a node was down. An expected failure of `ScaledOverloadTest` counted as passed either way.
- **Cause:** A fixed limit fails on a starved machine, and one seed changes its outcome with any change of the schedule.
- **Fix:** `PauseLimitTest` judges the limits against control intervals, and is [less strict](../../../docs/internals/testing.md) than the guarantees. `RollingUpgradeTest` requires results while each restarted node is down.
  The test of links with a shared queue runs 20 seeds, of which one must fail; 6 of the first 10 do.
- **Failed attempt:** With controls within half of the limit, a planted pause of 150 ms passed on a busy machine: only 6 of 15 trials counted.
- **Unchanged:** the timed method of `ChaosCommandTest`, which shows an occasional pause and so still cannot fail.
