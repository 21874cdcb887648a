# A source without processors stalled the output

- **Found by:** an independent model tester (core).
- **Symptom:** While one source was cut off from the processors only, the output paused again and again.
- **Cause:** It stayed the first holder of its runs, so each run waited for the sinks' hedge, whose budget ran out.
- **Fix:** A source that is connected to fewer than k processors for 400 ms lists the other holder first, if that one reports enough processors. Doing so without that report moved the dispatches to the sinks in an outage of all processors.
- **Test:** `NodeBoundsTest.aSourceWithoutProcessorsLeavesItsRunsToTheOtherHolder`.
- **Cost:** One lookup per run.
