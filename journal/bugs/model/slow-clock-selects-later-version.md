# `--at` selected a later version after a sink's clock jumped back

- **Found by:** an independent model tester (model history under wrong clocks).
- **Symptom:** Version 5 was current at time T. Then the clock of one or both sinks jumped back by an hour, and training continued. `model rollback --at T` restored the current version, with the labels that it should have discarded, and exited 0.
- **Cause:** The check for disordered clocks needed an older version with a time after T, and there is none if T is between the last correct time and the jump.
  With one slow sink, [raising a time to its predecessor's](pair-outage-reported-as-wrong-clock.md) also hid the disorder: every later version got the time of version 5.
- **Fix:** A disordered time is raised to the report time, by which the version existed. The check compares the older versions with the selected version's time, not with T.
- **Test:** `WallClockTest.selectionByTimeFailsBetweenTheLastCorrectTimeAndABackwardJump`, `KeptModelsTest.aVersionWithAnEarlierTimeThanItsPredecessorHasItsReportTime`.
- **Cost:** A version whose predecessor a lagging sink computed later is dated later by the delay of its checkpoint. After a backward jump, `--at` refuses the versions that are dated before the last time from before the jump, also once the clock has passed that time.
- **Limit:** A clock error that leaves the kept times in order cannot be seen in them: a run that is an hour earlier, with correct clocks, stores the same times. [The client compares the clocks](../../selection-by-time-compares-clocks.md).
- **Failed attempt:** The sink refused a time after its own clock. That passed this test, but the simulation still selected a later version for a time further back than the clock's error, and after the clock was corrected.
  It also refused the future times that `ExportModel` accepts, so it was dropped. Comparing the client's clock with the sink's needs a new field in the protocol, and shows nothing after a correction either.
