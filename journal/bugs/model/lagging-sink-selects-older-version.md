# `--at` selected an older version at a lagging sink

- **Found by:** an independent model tester (sinks and subscribers).
- **Symptom:** One sink reached neither the processors nor its peer, whose disk was slow, so the cluster's checkpoint stopped. For one past time, the peer exported version 20 and the lagging sink version 10.
- **Cause:** [After 1 s, a sink answered for a past time](../kafka/export-at-waits-for-scoring.md), assuming that the entries that it had not scored would get later times. Another sink had already scored them.
- **Fix:** While committed entries are unscored, a sink refuses a time that is not before its latest version, and names that version. Earlier times are answered as before.
- **Rejected:** Asking the other sinks. A sink that reaches none cannot tell this case from stopped scoring. Waiting, which ends in a timeout without a cause.
- **Test:** `PairOutageHistoryTest.aLaggingSinkSelectsNoOlderVersionThanItsPeerHasComputed`. The last assertion of `WallClockTest.aPastTimeSelectsAVersionWhileScoringIsStopped` required the unverified answer, and now requires the refusal.
- **Cost:** While scoring is stopped with unscored entries, a time after the latest version needs `--version`.
- **Review:** An independent model tester judged the replaced assertion. Its answer was correct in that test, where no sink had scored further, but a sink cannot verify this alone.
  So the refusal stays, and the assertion remains as the expected failure `WallClockTest.aTimeAfterTheLatestVersionSelectsItWhileScoringIsStopped`.
  On real processes, `--at` was not refused under load with labels, without labels or with a frozen model, nor with one sink paused or cut off. With scoring stopped, the version that the refusal names could be exported and restored.
