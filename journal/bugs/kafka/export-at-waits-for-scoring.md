# `model export --at` timed out while scoring was stopped

- **Found by** an independent model tester, as a lead.
- **Symptom:** with the processors down and an unscored event, `model export --at` and `model rollback --at` timed out for a past time.
- **Cause:** every selection by time waited until all committed micro-batches were scored, although their versions get later times.
- **Fix:** for a past time the sink waits at most 1 s, as for `model list`, and then selects among the kept versions.
- **Test:** `WallClockTest.aPastTimeSelectsAVersionWhileScoringIsStopped`.
- **Cost:** none.
