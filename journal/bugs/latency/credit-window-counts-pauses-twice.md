# The credit window counted a sink's pauses twice

- **Found by:** an independent model tester (review of the flow control's fixes).
- **Symptom:** During a flood, with both sinks paused for 70 of every 100 ms, a quiet producer waited up to 4 s (P7). It had been 1.8 s before [the window omitted the sink's pauses](overload-without-spare-cpu.md).
- **Cause:** The window is a rate times a duration. The rate omitted the pauses, and so was three times the real one. The base latency and the stalls still included them.
- **Fix:** Those two omit the pauses too.
- **Failed attempts:** If the latency that starts a probe omits them, a scoring delay of 200 ms starts none, and the modelled output falls to 42%.
  If the rate's time constant omits them, the simulated output without spare CPU reaches its capacity within 4 s. But bursts then count as capacity, and one slow sink delays a quiet producer more.
- **Cost:** The change is on the event path. With every node paused for 40 of 45 ms, the simulated output after 10 to 12 s is 18,000 to 25,000 events/s. It was 17,000 to 32,000, with the longer window.
- **Test:** `CreditWindowTest.pausesOfTheSinkDoNotMultiplyTheBaseLatency` and `aPauseOfTheSinkIsNotAStallOfScoring`.
- **Open:** Sources follow either sink, so they also use the longer window of a single sink that lacks CPU time. In a simulated flood, a quiet producer then waits up to 250 ms, where it waited 140
  (`ScaledOverloadTest.aQuietProducerKeepsItsLatencyInAFloodWhileOneSinkLacksCpu`, an expected failure).

Real processes: 2+1, 2 sources, 2 million events/s offered, all on 4 cores of a busy machine. The figures are from the last 19 s of the pauses. No result was wrong or missing.

| Build | Million events/s | The quiet producer's worst latency, s |
| --- | --- | --- |
| The window includes the pauses | 0.29 | 1.8 |
| Only its rate omits them, two runs | 0.31, 0.35 | 4.1, 3.5 |
| With this fix | 0.34 | 0.7 |
