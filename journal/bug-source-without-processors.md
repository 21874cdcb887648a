# A source without processors stalled the output

- **Found by:** an independent model tester (core).
- **Symptom:** While one source was cut off from the processors only, the output paused again and again.
- **Cause:** It stayed the first holder of its runs, so each run waited for the sinks' hedge, whose budget ran out.
- **Fix:** A source that is connected to fewer than k processors lists the other holder first.
- **Test:** `NodeBoundsTest.aSourceWithoutProcessorsLeavesItsRunsToTheOtherHolder`.
- **Cost:** One check of k connections per run.
