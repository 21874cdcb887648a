# An upgrade undid a change of members

- **Found by:** an independent model tester who reviewed [the fix of late member changes](late-member-change.md).
- **Symptom:** The new `cluster resize` removed a sink pair from running nodes of b1ccc64b. After their upgrade, both sinks were members again.
- **Cause:** An earlier sink lists no epoch, so the client sent an explicit `expected_epoch` of 0. That sink applied the change and stored the unknown field. The new release replayed the log, and refused the change for its epoch.
- **Fix:** The field has no presence, and 0 means no precondition. Recorded members have an epoch of at least 1.
- **Test:** `MemberChangesTest.appliesAStoredChangeWhoseExpectedEpochIsZero`.
- **Cost:** None.
