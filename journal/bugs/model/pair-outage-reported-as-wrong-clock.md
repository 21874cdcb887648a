# `--at` reported a wrong clock after an outage of a sink pair

- **Found by:** an independent model tester (client histories), by reading; reproduced in the simulation.
- **Symptom:** `model export --at` and `model rollback --at` refused any time during the outage with "a sink's clock was wrong", although every clock was right.
- **Cause:** A version has the time at which its sink computed it. The running pair follows the update chain through the outage, and the other pair computes earlier versions after it.
  The history keeps versions of both, so their times were out of order.
- **Fix:** A saved version also has the time of the first checkpoint that reached it. By then its predecessors existed, so `KeptModels` raises its time to its predecessor's, up to that bound.
  A time during the outage thus selects the last version whose results the subscribers could have read, and a wrong clock still leaves the times out of order.
- **Rejected:** Raising the times without a bound, since one clock that is a year ahead would then date every later version. Taking the time from the commit, since a paused source would date
  a version before events that it includes.
- **Test:** `PairOutageHistoryTest`, and `WallClockTest.selectionByTimeFailsAfterAClockThatWasAheadIsCorrected`.
- **Cost:** 8 bytes per checkpoint. Versions that an earlier release saved keep their times.
