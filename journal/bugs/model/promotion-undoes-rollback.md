# A promotion undid a rollback that was committed before it

- **Found by:** an independent model tester.
- **Symptom:** `model rollback` exited 0 while `model promote` waited. The promotion then applied the challenger's weights from before the rollback.
- **Cause:** The promotion's only precondition was the job epoch, which a rollback or import does not change. The sink knew only the changes that it had scored.
- **Fix:** The command names the micro-batch at which the challenger began. The log refuses it if a later change has replaced the model.
- **Test:** `ChallengerTest.refusesAPromotionThatARollbackHasOvertaken`.

## A sink that had missed the rollback

- **Found by:** reading, after a lead of the same tester. It has not been shown on real processes.
- **Symptom:** In the simulation, a sink was paused during a rollback and many further changes. Its challenger kept the discarded labels, and led the comparison.
- **Cause:** It looked for missed changes in the model history, which evicts them.
- **Fix:** It reads the position that the log keeps for the refusal above.
- **Test:** `ChallengerTest.restartsAtAMissedRollbackThatTheHistoryHasEvicted`.
