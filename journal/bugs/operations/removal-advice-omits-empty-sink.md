# The removal of a destroyed sink pair advised a needless loss

- **Found by:** an independent model tester (operator's tools), as a lead.
- **Symptom:** The command said that consuming needs one of the sinks, and otherwise to delete the subscriptions. The deletion ended the wait, and discarded events that could still be scored.
- **Cause:** The reason did not say that a sink with an empty `data_directory` scores its pair's unscored runs.
- **Fix:** It says so, and that a deletion discards results.
- **Test:** `ResizeScenarioTest.scoresTheRunsOfADestroyedLeavingPairOnOneEmptySink`.
- **Cost:** None.
