# An export refused its own position after `skip-lost`

- **Found by:** `ExportLostEventsTest`, which failed in two runs of the whole suite and kept no output. A loop over its two exports showed the message in 1 of 40 rounds.
- **Symptom:** Both exports exited with `has the results ... through offset 2, but that result differs from the cluster's`, and advised `--reconcile`. A single export that was killed at that moment refused every later start.
- **Cause:** A run that meets skipped events before its first result has no history token. It wrote a position past them, and was stopped by the second process before it committed. The next run took a position without result, token or commit for the trace of a restore.
- **Fix:** Such a position is valid if the cluster has skipped every offset from the subscription's position to it, which a subscriber verifies.
- **Test:** `ExportLostEventsTest.continueAfterUncommittedSkip` writes that position, and failed with the same message.
- **Wrong guess:** that the test was at fault, or the starved machine. The load only widened the time between the two writes.
- **Review:** the first fix also took a released position as proof. An independent model tester read that a restore could meet that case, so the export now checks again.
