# Releases and their evidence

| Release | Commit |
| --- | --- |
| 0.1.0 | deb1b88 |
| 0.2.0 | 1f107bb |
| 0.3.0 | ce81a15; later commits of this release change only documents |

## Checks of 0.5.0

The code was frozen at 084575a5. The commits up to 7401ff1d change only tests, experiments and documents. These checks shared 32 saturated cores with other tests, so they show no speed.

| Check | Commit | Result |
| --- | --- | --- |
| Simulation seeds 0 to 9,999, with `experiments/simulation-seeds/run` | 084575a5 | **Two failed**, both on a time limit; see below. No loss or wrong result in 64 million events. A seed takes 0.46 CPU seconds |
| 74 planted bugs | 0c07df2e | All detected, after [five got another check or more seeds](simulation.md#after-the-redesign-of-the-event-path) |
| Clusters that 1f107bb, 769aab3, b1ccc64b and b5c4f279 stored, with `experiments/upgrade/check-release` | 084575a5 | The same bits as each release computed from its own copy, and `replay` agrees. The nodes had only the quick compiler |
| 0.4.0's commands and its Java and Python clients, on the upgraded cluster | 084575a5 | Passed. Its commands refuse the `cluster.yaml` of a new job with the optimizer `adaptive` |
| The archive, the Maven artifacts on Java 17, and the Python client from a git URL, with `experiments/installation` | 7401ff1d | Passed, with the README's steps on both files of 336,776 flights. The ahead-of-time caches were off |
| `demo` on a fresh clone | 084575a5 | Passed, with 468,000 results and gaps of at most 40 ms. An earlier run on starved cores had no wrong result and exited with 0, but 160,114 events were refused or missing |
| `bin/test` of a fresh clone on 2 cores | 084575a5 | **Not finished.** It was stopped after 50 minutes on cores that it shared. The static analysis and the first 21 classes, with 235 tests, had passed. Its memory was not limited |
| 106 scripts with which independent model testers had shown earlier bugs | b2d10fab | No defect; see below. Only the 13 on production faults, partitions and the data path were repeated, at 7401ff1d. They passed, two after a first attempt whose cluster did not start on starved cores |

The stored cluster and the API file of 0.5.0 were written by 1a3f879d, which has the frozen product code.

### The full test runs

All three shared the machine with the checks above, at a load average of 200 to 400.

| Commit | Outcome |
| --- | --- |
| acde36b6 | Failed: `ControllerRoleTest` did not expect a new field of a message. The test now checks that field |
| 7401ff1d | Passed, with 4,283 tests and 15 expected failures, in 29 minutes |
| 96630349, with the same code | Failed: in the setup of one case of `ControllerProcessTest`, seven new JVMs were not healthy within 30 s. This run had a lower CPU priority than a cluster beside it. The class then passed alone, in 46 s instead of 343. Starvation is the likely cause, but the nodes' logs were not kept |

### The two seeds

Neither is fixed, because both were found after the freeze.

- **8391** violates P5 with a pause of 72 ms, and is a known issue. Under the code 1+4, twelve processors return and twelve fail 2 ms later. The cause was not traced, and since the changes of the dispatch for cluster version 7, that seed passes. The other 969 seeds of that kind paused for at most 28 ms.
- **8856** has no output for 1.3 s, while a source is paused and a sink is down. The first unscored micro-batch has both copies on those two nodes, which is a documented exception of P8.
  The scenario means to avoid that case, but checks only the committed runs, so this one was probably still being committed.

### The testers' scripts

They are not in this repository, and were written for earlier releases. 26 need `cluster format` after `cluster init`, which a wrapper added. With it, 88 passed at once.
Three more passed once that step was in the right place or the machine was less busy. The other 15 assume a behaviour that has changed on purpose, and passed in adapted copies:

| Scripts | What the copy does |
| --- | --- |
| 3 that reuse an id in `kafka join` | Uses unique ids, or expects the join to stop |
| 2 that truncate the file of `consume` | Reads the rows that `consume` has saved |
| 2 on `replay`, and 1 on `job init` | Follows the changelog's upgrade step |
| 2 on zones | Declares them, with the code 2+1 |
| 1 each on lost input, on the limit of producers, and on a repair | Runs `cluster skip-lost`, sends the heartbeat header, or waits for the current metric |
| 1 that needs a restored cluster to reuse a term | Accepts a later term |
| 1 that forks a Python client | Closes the client first; the original gets the documented error |

One original showed a case that the manual lacked: if an id is reused while the export is down for two windows, the join writes the earlier event's prediction without a warning. The manual now lists it.

## Checks of 0.4.0

Later commits than those named fix the bugs that these checks and their reviews found.

| Check | Commit | Result |
| --- | --- | --- |
| 53 planted bugs | ab5764a8 | All detected |
| Simulation seeds 0 to 1,999 | 9571d8b3 | Passed |
| An independent model tester's record of requests, with the codes 2+1, 8+2 and 1+2 | ab5764a8 | No violation in 1.5 million events and 97 faults. Time limits were not checked, and the checker missed 2 of 52 altered records |
| Upgrades of running clusters from 0.2.0, 0.3.0 and b1ccc64b | ab5764a8 | Same bits |
| Installation of both clients, and the README's first steps | ab5764a8 | Passed |
| The main job against b1ccc64b | 9571d8b3 | [No measured cost](cost-of-fixes.md) |

These commits had no `chaos` run of 30 minutes, and no run on separate machines.

## Checks of 0.3.0

The code was frozen at 0063438. The [independent check](release-check.md) then found a model change that applied twice,
so ce81a15 adds that fix and one in the Python producer. Each row lists every run on those two commits.

| Check | 0063438 | ce81a15 |
| --- | --- | --- |
| `bin/test` on 32 cores | Passed 3 times | Passed 3 times, the first within `.ci/run` (1,591 tests, 628 s) |
| `bin/test` on 2 cores with 8 GiB | Passed, 34 minutes | Passed, 35 minutes |
| Simulation seeds 0 to 9,999 | Passed | Passed, 59 million events |
| 19 planted bugs | All detected | All detected |
| `chaos --duration 1800 --rate 20000 --seed 1` on 8 cores | Passed, 77 million results; longest pause under P5 48 ms | **Failed**: output paused for 57 ms in one `pause_processors` fault. Nothing else was violated in 74 million results |
| Independent check on 18 machines | Nine runs, one violation | The failed run was repeated: 100 million events, 642 changes, no violation. It may not have delayed a change |
| Upgrade from 0.2.0 | Same bits | Only the stored fixture |

That `chaos` run failed at d1a112c (55 ms), and passed once more (43 ms) with the [smaller thread pools](shared-host.md)
before the freeze. The failure at ce81a15 was not rerun. Its fault began 3.5 s after a source had started, and both sources had just
restarted. Acknowledgements, which need no processor, paused for 131 ms in it. That suggests cold JVMs on saturated cores, but no profile was taken.

Below 4 cores, `bin/test` runs the nodes with other JVM options ([why](test-suite.md)).

## The commits of the figures

| Section of [the benchmarks](../docs/benchmarks.md) | Commit |
| --- | --- |
| 6 million events/s for ten minutes; the second run of 5 million at label share 1.0 | ce81a15 |
| Earlier releases, kills and restarts of processors, `produce` of `freight`, one event, start of 20 processors, `--version`, `subscription list` | 0063438 |
| 6 million events/s for 14 s | 437722e |
| Separate machines, and plans | Earlier; see [fleet.md](fleet.md), [link-stalls.md](link-stalls.md) and [handoff.md](handoff.md) |
| All others | bd02bcc, or shortly before |

- At 4 million events/s, three alternating runs showed no change between the code of bd02bcc and a0dad26: p99.9 71, 81 and 65 ms
  against 72, 74 and 65, and 3.2, 3.1 and 3.1 CPU seconds per million events against 3.1, 3.0 and 2.9.
- At bd02bcc, 6 million events/s also failed (p99.9 24 s, steal 1.8), and 33 restarts had one gap above 50 ms, of 53.
- The failed run at 5 million had a warm-up of 45 s instead of 60, and build directories were deleted from its disk while it ran. Its
  longest gap was at neither the kill nor the restart. Whether those or the code caused the miss is unknown, and it was not repeated.
- On another machine of the same size, bd02bcc started 20 processors in 4.8 to 5.1 s, and `produce` sent 1.26 million events/s to a new
  cluster and 1.88 to a warm one. The release's slower figures were not measured alternately with those, so their cause is unknown.
