# The deterministic simulation

## Problem

The promises must hold under combinations of faults that a test on real processes reaches rarely and
cannot repeat. So the real source, sink, processor and controller roles and the real record log run
on one seeded scheduler (`server/src/test/java/io/ecstream/server/simulation`).

    experiments/simulation-seeds/run 0 9999      # SimulationTest runs 0 to 199
    experiments/planted-bugs/run

A failure prints its seed, its scenario and every fault with its time. A seed repeats only on the same
commit, because any change of timing changes all later random draws.

## Design

The seed picks k, r, the group and source counts, the plan, the backlog and queue bounds, the optimizer,
the loss, the label share, and one kind of run:

| Kind | Share | Faults | Also checks |
| --- | --- | --- | --- |
| Chaos | 70% | A random mix, overlapping: kills, pauses, slowness, power loss on one or all nodes, one-way partitions, loss, delay, duplication, elections, failed writes and syncs, full, empty and old disks, flipped bits, second producer instances, stopped and restarted subscribers | |
| Processor faults | 10% | r processors of each group; the set changes, often with no time in between | P5 |
| Backpressure | 10% | A stopped subscriber, a flooding and a quiet producer | prompt and fair refusal (P7) |
| Failover | 10% | One source, sink, controller or disk; or a source and a sink | P8 |

Every run checks P1 to P4, P6 and the bound of P7, imports and exports models, and must converge.

- **Checks watch interfaces, not role state.** A ledger around each `RecordLog` knows what was synced
  and released, so an early acknowledgement or release fails at once, with no need for a well-timed
  power loss. Expected results come from `ReferenceRun` over the producers' own copies of the events.
- **Convergence holds back the subscribers, and in half the runs the processors.** Otherwise a release
  would hide a repair that never happened.
- **Raft was modelled, not run**, until [its own core](consensus-core.md) replaced Ratis, which has its own threads and clock. The model has elections,
  stale leaders, lost and late submissions, lag and snapshots, and never loses a committed entry.

Not covered: Ratis and the start-up check of controllers, Netty, gRPC, the real clients, changes of
the processor set, creating and deleting subscriptions, data races (worker tasks run atomically), and
CPU or bandwidth limits. Simulated gaps show protocol delays only.

## Results

Seeds 0 to 9,999 at commit cfce9eb: no failure, 62 million events checked bit for bit, in 200 s on 8
threads of a busy machine. The longest gap was 36.7 ms under processor faults (970 runs), and 634 ms
under failover (1,022 runs), where the model's elections take up to 600 ms. The 200 default seeds take
41 s on 2 cores. The same seeds at dd00a0c, the code of 0.2.0: no failure, 61 million events, and
gaps of 31.5 and 675 ms.

At 0cc1397, with packed events, the `handoff` plan, job updates and stream filters:

| Scenario | Seeds | Failures |
| --- | --- | --- |
| General | 0 to 9,999 | None; 60 million events, gaps of 44.8 and 849 ms |
| Storage faults, job updates, packable events, stream filters | 0 to 499 each | None |
| Every case of `SlowNodeTest` and `OverloadTest` | 1 to 50 | None |
| `FloodTest` with a link of 300 kB/s | 1 to 40 | 18 exceed the latency limit ([fairness.md](fairness.md#limits)) |

The tests of the last two rows have fixed seeds, which a temporary copy replaced.

## Bugs found

None lost data or gave a wrong result. All cost time or progress.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Output paused 51 to 55 ms with r processors down (4 of 4,000 seeds) | A recovered processor stayed suspected until its next ping, up to 50 ms later. When r others failed, fewer than k seemed available and nothing was dispatched | Ping every 8 ms while too few are available |
| A request was refused forever (26 of 4,000) | A producer must leave room for its recent traffic, which includes its refused retries. So a request above 3/4 of a bound never fit | A request that is alone always fits; one above the whole backlog bound is invalid |
| After all processors restarted, the coded plan scored some 50 micro-batches a second (3 of 3,000) | Only the oldest micro-batch has its model, so each lost dispatch took its own timeout | An overdue oldest micro-batch takes up to 64 others (1.5 MB) along |
| Acknowledgements paused up to 46 ms with no fault of a source or controller | Replicas dropped metadata entries that overtook earlier ones, and waited for the repetition. Found by lowering the P5 limit to 38 ms for one run | Keep up to 16 early messages |
| Output paused 50.8 ms, once the longest hedge delay was 50 ms (1 of 4,000) | A restarted processor answers pings but has lost its pieces; r others then failed | An attempt with no parity left waits half as long |
| Output paused 196 ms under an overloaded `coded` plan (1 of 1,000) | A reply to a replaced attempt was timed from the first dispatch. That included the wait for the update chain, which then delayed every hedge as if it were congestion | Time it from the first send of the model |
| Output paused 50.7 ms under an overloaded `coded` plan (1 of 2,000 with processor faults) | A micro-batch was hedged twice while it waited for its model, so its own first timeout had the backoff of a third attempt | Such attempts do not count toward the backoff |
| A flooding producer's answers took 52 to 128 ms (1 of 10,000) | After a refusal it resent requests that were still throttled. The duplicates filled the flood window, which caused further refusals | Answer a committed duplicate without a share of the window |
| A quiet producer's results took up to 4.4 s beside a flood (5 of 10 seeds of `FloodTest`) | Congestion stopped output for 500 ms, which ended the throttling | End it after 2 s. Up to 1.2 s of latency remain |
| A new flood's answers took up to 64 ms on an idle cluster (4 of 10,000) | The flood window is the scoring rate times the target latency, and the estimate of that rate starts at 0 with a time constant of 200 ms | The window is at least what was scored within the target latency. Of 2,015 backpressure seeds cut off at 700 ms, those above 40 ms fell from 81 to 13, and those above 50 ms from 5 to 2 |
| In those 2, a commit took 43 ms | In the one that was traced, a witness report overtook the previous one, and the controller kept the older. It released the entry only at a later request | Ignore an overtaken report. The longest answer of 3,057 seeds was then 43 ms, most of it the batching of three sources |
| One producer got no acknowledgement for 110 ms under an overloaded `coded` plan (1 of 10,000) | It counted as a flood, and another producer, which only counted as busy, kept the flood window full | A flood may send as much as the busy producers commit per active producer |

## Wrong guesses, and faults of the simulation itself

- The first 300 seeds all passed, and 4,000 found one pause. That was weak evidence: the queue bound
  was a constant 384 MB, so no run evicted a cache entry or filled a queue. The second bug appeared when
  the seed chose that bound, and the third when producers got faster.
- Disk faults mostly hit nothing, as payload lives for about 100 ms. A holder that never repairs was
  caught by 1 of 300 seeds. With a phase that lets data accumulate first, it is 14 of 200.
- Two failures were faults beyond the promises. A slowdown outlasted its repair, which made r+1
  processors fail. And both sinks lost a result that was consumed but whose position was not committed.
  The injector was corrected; no limit changed.
- Chaos runs first waited for every client to make progress before the faults began. With a bound
  that holds a single request, that timed out in 2 of 4,000 seeds, apparently because one producer always
  lost the race for it. Admission has no fairness among producers that all flood, and none is promised. Chaos
  now starts after a random time, and every request must still be answered at the end.
- The filtered subscriber with a lag limit also paused during convergence. In stream-filter seed 1962 at
  ea6541f it did so for 6.8 of the 10 s, with a backlog bound of 16 KB, so correct refusals exceeded the timeout.
  It now stops pausing when the input stops.
- Only 1 or 2 of 40 seeds with job updates detected a dispatch across an update, because few updates changed the
  scaling and kept the feature count. A scenario in which all do detects it in 10 of 40.

## Planted bugs

Each is a patch in `experiments/planted-bugs`, so production code has no switch for it.

| Patch | Promise | Scenario or test | Runs that report it |
| --- | --- | --- | --- |
| `acknowledge-before-second-sync` | P1 | General | 40 of 40 |
| `confirm-copy-without-checksum` | P1 | Storage faults | 12 of 20 |
| `count-one-holder-twice` | P1 | General | 10 of 120 |
| `hold-copies-on-one-host` | P1 | `HolderReplacementTest` | 1 of 1 |
| `release-payload-early` | P1 | General | 5 of 40 |
| `release-run-early` | P1 | General | 3 of 40 |
| `skip-directory-sync` | P1 | General | 6 of 120 |
| `skip-payload-repair` | P1 | General | 11 of 120 |
| `read-wrong-segment` | P2 | General | 24 of 40 |
| `release-for-fastest-subscriber` | P2 | General | 3 of 120 |
| `accept-sequence-gap` | P3 | `OvertakingRequestTest` | 1 of 1 |
| `drop-change-models` | P4 | Job updates | 40 of 40 |
| `score-with-stale-version` | P4 | General | 9 of 40 |
| `wait-for-extra-reply` | P5 | General | 7 of 200 |
| `dispatch-across-job-update` | P6 | Scaling updates | 7 of 40 |
| `drop-parity-exceptions` | P6 | General | 29 of 40 |
| `drop-partial-gradients` | P6 | General | 13 of 40 |
| `hand-off-stale-model` | P6 | General | 18 of 40 |
| `keep-stale-scaling` | P6 | Scaling updates | 40 of 40 |
| `pack-without-sign` | P6 | Packable events | 1 of 20 |
| `shift-version-list` | P6 | General | 20 of 40 |
| `skip-without-model` | P6 | General | 19 of 40 |
| `standardize-twice` | P6 | General | 20 of 40 |
| `ignore-backlog-at-commit` | P7 | General | 7 of 40 |
| `follow-one-sink` | P8 | `FaultMatrixTest` | 5 of 18 |
| `request-from-first-holder` | P8 | `FaultMatrixTest` | 3 of 18 |
| `skip-across-result-gap` | P8 | `LaggingSinkTest` | 5 of 10 |
| `wait-for-stopped-sink` | P8 | `LaggingSinkTest` | 3 of 10 |

[membership.md](membership.md#tests) lists five more, for the changes of the sources and sinks.

All 28 are found, on the code with runs and without a driving sink (b1ae519; f238da4 for `wait-for-extra-reply`). Each patch names its test and seeds, and a run
counts only if it reports the expected invariant. In 0.3.0, 19 patches each ran on all 310 default seeds.

Three needed a scripted test:

- `accept-sequence-gap` was found by 7 of 310 seeds at 0cc1397, and now by none of 200: no request reached the commit before its predecessor.
  `OvertakingRequestTest` sends a copy of each request to a random source.
- `skip-across-result-gap` was found by none of 200, because the other sink fills the gap unless it fails within milliseconds. `LaggingSinkTest` fails it then.
  That test also reproduced a real stall ([two-sinks.md](two-sinks.md#what-the-simulation-found)), which is now planted as `wait-for-stopped-sink`.
- `hold-copies-on-one-host` cannot occur in a seeded scenario, whose nodes all have their own hosts.

Failovers are at least 500 ms apart, which hid that stall. After its fix, a temporary variant with job updates put a fault of 10 to 120 ms directly before each failover
of a source or sink. Its 150 seeds passed, with a longest gap of 456 ms.

At first no seed reported the unverified copy
under P1, because the checker counted a record by its key. It now verifies every stored payload.

### After the redesign of the event path

The runner started Maven for each patch, compiled the patched module and its tests again, and ran every seed. It now compiles only the patched files, and ends a test at its first expected failure.
A run of all patches took 9 minutes with four at a time, on a shared machine.

Of 74 patches, 69 were found as their headers said. `train-past-missing-rows` needed seed 40, one more than its header allowed, so every patch now has the seeds that `bin/test` runs.
The others name another check:

| Patch | What had changed | Now found by |
| --- | --- | --- |
| `dispatch-across-job-update` | A new check of each dispatch throws before a prediction can be wrong | The same seeds, by that exception |
| `hold-copies-on-one-host` | The checker of P1 now counts hosts, and fails before the test's own assertion | The same test, under P1 |
| `release-on-latest-witness-list` | None of the 60 seeds with resizing showed it any more, and no unit test covered the line | `ReplicaFeedSetTest`, which is new |
| `request-from-first-holder` | `FaultMatrixTest` had not reported it when it was stopped after 8 CPU minutes, although its first cases kill a source. Ten general seeds passed too. The cause was not traced | `NodeBoundsTest`; `HandoffPlanTest` finds it too |
