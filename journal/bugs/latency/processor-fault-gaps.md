# A fault of processors pauses the output for over 50 ms on 8 cores (open)

- **Found by:** `ecstream chaos --seed 1`, with 53 to 68 ms ([shared-host.md](../../shared-host.md)).
- **Profile:** Six runs of 110 s on 8 cores of an idle 32-core machine, with the ahead-of-time caches, random seeds and
  `--faults kill_processors,kill_processors,pause_processors,pause_processors,none,kill_source,kill_sink,kill_leader,flood`.
  Other cores sampled the state of every thread about every 6 ms. None of the 74 phases under P5 exceeded 50 ms; the longest gap was 42.
- **Cause:** On average 8 threads were runnable. In six of the seven gaps above 30 ms it was 18 to 26, of which up to 7 were compilers, and hardly any waited for a disk.
  So these gaps are waits for a core while JVMs compile. The machines of 8 virtual cores on which the limit was missed were not available, so that they have the same cause is an inference.
- **Fix:** None. [shared-host.md](../../shared-host.md) has the scheduling policies that were rejected.
- **Test:** `ChaosCommandTest.processorFaultsPauseTheOutputForAtMost50Millis`, an expected failure in some runs.
