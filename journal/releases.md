# Releases and their evidence

| Release | Commit |
| --- | --- |
| 0.1.0 | deb1b88 |
| 0.2.0 | 1f107bb |
| 0.3.0 | ce81a15; later commits of this release change only documents |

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
