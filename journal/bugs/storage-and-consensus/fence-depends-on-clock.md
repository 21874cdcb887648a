# A fast clock let an unreachable controller's log replace acknowledged events

- **Found by** reading the journal; an independent model tester (core) reproduced it with one clock 10 minutes ahead.
- **Symptom:** a controller raised its term to its clock and was elected, unheard by any witness. Its voter lost its disk and fenced it with a lower, correct clock.
  When it returned, it won, and 500 acknowledged events were discarded.
- **Cause:** only the wall clocks ordered two fences.
- **Fix:** the witnesses record a fence before it is used, report the highest, and ignore commits of lower terms. A new fence is above the reported ones, and a running
  controller moves above a fence that it has not reached within 100 ms. The witnesses that record a fence intersect those that any release needs.
- **Failed attempt:** moving above a reported fence at once, by a random step. That term was itself recorded nowhere, and outranked the next fence.
- **Test:** `AdmissionTest.keepsNewCommitsIfAFenceIsLostAndTheClockIsSetBack`.
- **Cost:** one more round trip at such a start. A controller that stops between announcing and using a fence pauses commits for 100 ms and an election.
