# A removal of two failed sources gave the wrong advice

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The command waited forever, and said to check the processors and sinks, which were running.
- **Cause:** Only the two sources held the unscored events, and the reason did not mention holders.
- **Fix:** The reason names the holders, one of which must return. The wait is right, since the events exist nowhere else.
- **Test:** `ResizeScenarioTest.keepsASourceWhileItHoldsRetainedPayload`.
- **Cost:** None.
