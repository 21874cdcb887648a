# Members that were all down could not be replaced

- **Found by:** an independent model tester (resizing, and the operator's tools).
- **Symptom:** `cluster resize` never returned when it replaced a sink pair that was down, or both sources.
- **Cause:** A joining node needed a connection to a source and to every active pair, and the command stated removals only after the additions.
- **Fix:** A joining source needs no other source. The command withdraws a pair that is down first, if another pair is active.
- **Test:** `JoiningMemberTest.aSourceJoinsWhileEveryOtherSourceIsDown`, `MemberResizeTest.completesTheInterruptedReplacementOfAPairThatIsDown`.
- **Cost:** None. A cluster whose only pair is down still has no sink to take the command; start those sinks with empty directories instead.
