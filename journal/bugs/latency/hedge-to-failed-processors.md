# A hedge to failed processors paused the output

- **Found by:** the seeded simulation (general seeds 3384 and 3415).
- **Symptom:** Output paused for 63 and 73 ms (P5) when r processors of each group returned and r others failed at that moment.
- **Cause:** The first hedge preceded the suspicion of the newly failed processors, and went to them. The next one had to wait 50 ms.
- **Fix:** An attempt that has fewer than k available processors gets one more hedge without that wait.
- **Test:** `SimulationTest.outputHasNoPauseIfAHedgeLosesItsProcessors`.
- **Cost:** One earlier hedge per micro-batch on a link that has just saturated, within the same budget.
- **Related:** Seed 3449 showed [a pause of acknowledgements](coded-updates-wait-for-slow-processors.md).
