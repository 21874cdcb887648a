# A fault of processors pauses the output for over 50 ms (open)

- **Found by:** `ecstream chaos --seed 1`, with 53 to 68 ms ([shared-host.md](../../shared-host.md)).
- **Profile:** Six runs of 110 s on 8 cores of an idle 32-core machine, with the ahead-of-time caches, random seeds and
  `--faults kill_processors,kill_processors,pause_processors,pause_processors,none,kill_source,kill_sink,kill_leader,flood`.
  Other cores sampled the state of every thread about every 6 ms. None of the 74 phases under P5 exceeded 50 ms; the longest gap was 42.
- **Cause:** On average 8 threads were runnable. In six of the seven gaps above 30 ms it was 18 to 26, of which up to 7 were compilers, and hardly any waited for a disk.
  So these gaps are waits for a core while JVMs compile. The machines of 8 virtual cores on which the limit was missed were not available, so that they have the same cause is an inference.
- **Fix:** None. [shared-host.md](../../shared-host.md) has the scheduling policies that were rejected.
- **Test:** `ChaosCommandTest.processorFaultsPauseTheOutputForAtMost50Millis`, an expected failure in some runs.

## The main job on 32 cores

Commit d2b94b80 ran on an idle 32-vCPU AMD EPYC machine with ext4. A temporary patch gave `chaos` `freight` rows instead of `gaussian` ones, and added tracing.

```sh
ecstream chaos --seed SEED --processors 400 --rate 1500000 --label-share 0.02 --duration 500 \
  --set backlog.max_bytes=8GiB --faults kill_processors,kill_processors,pause_processors
```

The tracing logged slow stages and syncs, and the delay of a task that was posted to each role thread every 4 ms, with that thread's stack. The JVMs logged safepoints and allocation stalls.
A separate process had a sleeper of 1 ms, and a real-time one of 5 ms on each core. `/proc/stat` was read every 25 ms. The client had a heap of 10 GiB.

Each fault hits 80 processors. The runs checked 2.4 billion results in 26 minutes, and violated only P5.

| Seed | Seconds | Kills | Pauses | p50, ms | p99.9, ms | Worst, ms | Gaps above 50 ms | Mean steal, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 513 | 10 | 5 | 18 | 71 | 144 | 5 | 0.24 |
| 2 | 528 | 11 | 5 | 18 | 52 | 105 | 2 | 0.01 |
| 3 | 546 | 11 | 6 | 18 | 51 | 71 | 2 | 0.01 |

Five more gaps above 50 ms, of up to 129 ms, came in the warm-up before the first fault, and were not analysed.

| Gap, ms | Seed, second | When | What coincided | Cause |
| --- | --- | --- | --- | --- |
| 113 | 1, 1 | 0.9 s into the first pause | One source's stage `store` took 107 ms. Steal 1, and 21 idle cores | Not found |
| 99 | 1, 4 | After that pause | Steal 8, 131 runnable threads, and a source's concurrent major collection | Probably steal |
| 97 | 1, 361 | 3 s after the processors were up | The sleepers of all 32 cores were late, by up to 65 ms, and every role thread by 72 to 77. No steal, and 51 blocked threads | A stall of the whole machine |
| 70 | 1, 512 | 13 s after | Syncs of 44 and 40 ms on the two sources, then commits of 47 ms. 78 blocked threads | The shared disk |
| 53 | 1, 36 | 25 s into a restart | Commits of 44 ms, 10 idle cores, and a minor collection in the client | Not found |
| 71 | 2, 51 | 13 s after the processors were up | The sinks' role threads were 54 and 43 ms late, and running in `ResultStore.poll` | Release of results |
| 59 | 2, 192 | 11 s after | One sink's was 33 ms late, in `SegmentedLog.release` | The same |
| 54 | 3, 91 | 14 s after | Both were 45 ms late, in `ResultStore.poll` | The same |
| 53 | 3, 545 | 12 s after | One was 32 ms late, in `SegmentedLog.release` | The same |

- **The kills themselves paused nothing.** While the processors were down, the longest gap was 34 ms. During 19 minutes of restarts, one gap exceeded 50 ms.
- **A sink releases all consumed results in one task.** The loop in `ResultStore.poll` has no bound, and both sinks of a pair run it at the same time, so neither hides the other's delay.
  The times fit the audit of `chaos`, whose subscription commits the results of a whole restart, about 50 million, in one step. Any lagging subscription that advances so far at once should do the same.
- **Fix:** a poll releases at most 2,048 micro-batches (`ResultStoreTest.releasesAConsumedBacklogOverSeveralPolls`). The run was not repeated with it.
- No safepoint exceeded 5 ms. The longest allocation stall, 62 ms, coincided with no gap above 50 ms.
