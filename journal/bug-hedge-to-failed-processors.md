# A hedge to failed processors paused the output

- **Found by:** the seeded simulation (general seeds 3384 and 3415).
- **Symptom:** Output paused for 63 and 73 ms (P5) when r processors of each group returned and r others failed at that moment.
- **Cause:** The first hedge preceded the suspicion of the newly failed processors, and went to them. The next one had to wait 50 ms.
- **Fix:** An attempt that has fewer than k available processors gets one more hedge without that wait.
- **Test:** `SimulationTest.outputHasNoPauseIfAHedgeLosesItsProcessors`.
- **Cost:** One earlier hedge per micro-batch on a link that has just saturated, within the same budget.
- **Open:** In seed 3449, under `plan=coded`, one producer's acknowledgements pause for 50.2 ms. `SimulationTest` has the expected failure.
  A trace shows a full credit window when the faults changed. For the next 80 ms only a processor that was 2,048 times slower replied, about every 20 ms, and the restarted one did not.
  Output so never stopped for a hedge delay, but advanced at a few percent of its rate, and the credit with it. Since [the change of the credit](bug-overload-with-many-sources.md) that seed takes another course and passes,
  but the cause remains: in 1 of 500 further seeds of processor faults (1409, also `plan=coded`), acknowledgements pause for 331 ms. That seed passed before the change, whose
  `LOOKAHEAD_NANOS` lets the order exceed the window by 22 events, which the slow processors take that long to score. Not tried: a hedge of the oldest micro-batch by its age alone.
