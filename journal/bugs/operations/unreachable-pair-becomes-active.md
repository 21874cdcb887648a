# A sink pair that no source could reach became active

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** With a firewall that blocked only the sources, the pair got half of the runs and scored none, so all output stopped.
- **Cause:** Readiness checked only the connections that the joining node dials, and members send on those that they dial.
- **Fix:** It also requires recent messages from a source and from each active pair.
- **Test:** `JoiningMemberTest.aPairThatReceivesNothingFromTheSourcesGetsNoWork`.
- **Cost:** None.
