# A restart of the challengers retained every later table version

- **Found by:** an independent model tester.
- **Symptom:** With labels that arrived faster than four challengers trained, a job update exhausted the sinks' heap.
- **Cause:** The start of the next comparison waited behind the queued rows of the previous one. It held a version of the served table, which refers to all later ones.
- **Fix:** A comparison starts only when no rows are pending.
- **Test:** `ChallengerTest.restartsOnlyWhenItsThreadHasFinishedTheEarlierRows`.
