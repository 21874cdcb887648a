# Fewer messages that carry no events

## Problem

At 1.5 million events/s the controllers took 716 ns of CPU time per event, of 4,932 for all nodes, and an idle cluster took a core.
A message costs about 100 µs on its two nodes, whatever its size, because each wakes a thread with cold caches.

`ControlTrafficTest` counts the messages between nodes in one simulated second, with a subscriber that commits every 20 ms.
With 2 sources and 2 sinks that second has 194 runs, and with 16 and 8 it has 469.

| Messages per second, before and after | 2 + 2, loaded | 2 + 2, idle | 16 + 8, loaded | 16 + 8, idle |
| --- | --- | --- | --- | --- |
| `Propose` | 281 → 276 | 0 | 668 → 657 | 0 |
| Raft | 1,536 → 1,064 | 802 → 400 | 2,723 → 1,872 | 798 → 408 |
| Announcements and witness reports | 2,282 → 1,012 | 0 | 24,766 → 3,895 | 0 |
| `MetadataEntries` | 1,300 → 948 | 570 → 98 | 13,326 → 12,370 | 3,426 → 578 |
| `FollowMetadata` | 194 → 98 | 570 → 98 | 1,169 → 583 | 3,426 → 578 |
| `SinkProgress` | 582 → 576 | 570 → 60 | 17,848 → 6,404 | 17,480 → 1,838 |
| `CopyReport`, pings and pongs | 60 → 60 | 84 → 82 | 3,196 → 3,212 | 3,572 → 3,543 |
| **Total** | **6,235 → 4,034** | **2,596 → 738** | **63,696 → 28,993** | **28,702 → 6,945** |
| Total per run | 32 → 21 | | 136 → 63 | |

The messages with events were 31 per run at 2 + 2, with six processors per group. The transport's heartbeats and the monitoring are not simulated.
The count of Raft messages depends on the phase between the two sources' runs: another random stream gave 901.

## Changes

| Change | Its own effect, per second with 2 + 2 nodes under load |
| --- | --- |
| **One pair of witnesses.** A node used to receive an entry only after its own report, so each commit cost three messages per node. The leader now announces to one witness and its backup, and then sends the entries to all. Only the leader pushes, and a node asks all controllers only when its entries stop | 6,235 to 5,187 |
| **Heartbeats on request.** A follower repeated its reply every 4 ms, so most appends got two. It now asks for an echo only when its last round trip is 10 ms old, which the appends prevent under load | 5,187 to 3,856, together with the next row. Idle, where it acts alone: 811 Raft messages to 420 |
| **Checkpoints and positions wait for the next run,** at most 8 ms, and only while runs arrive. They were 30% of the proposals, each with its own syncs | 282 proposals took about 207 rounds |
| **`SinkProgress` states its own timeout.** An idle sink reports every 100 ms. A busy one reports to its pair every 10 ms, and to the others once per run interval of a source | None. Idle: 576 to 60. At 16 + 8: 17,871 to 6,404 |

### Why one pair suffices

A starting controller never does without both a witness and its backup, so an entry that such a pair has reported survives, whoever has received it.
The rule already treated a joining node in that way. The receiver's own report had one more use: a restarted witness counts as complete once its session is open, and must then
know a position at least that late. So the entries carry the sender's position, which the node records first. It refuses entries whose term is below its fence, since it would not record those.
A snapshot has no position, and still waits for the node's own report. `WitnessChecker` is unchanged.

No commit waits for one particular witness for more than 2 ms. The leader then announces to all, and keeps the first pair that answers.

### Why the follower asks

If the leader sends heartbeats every H, a follower's last complete round trip is up to 2H old. If the follower asks and the leader answers at once, it is up to H old.
So H = 10 ms leaves the same margin to the timeout of 30 ms as the former 5 ms did.

## The optimizing compiler

Two earlier entries left it off ([commit-cost.md](commit-cost.md), [consensus-core.md](consensus-core.md)). With the inlining limit and thresholds of the sources, the controllers took 659 ns per event
instead of 716, between 27 and 39 s into the load. The compiler itself was still 131 of those, so the steady state is about a quarter lower. A start took 8.6 s instead of 8.1.

It costs CPU time at the start. Three controllers of one cluster, without sources and sinks, used 8.9 CPU seconds with it in their first 12 s, 6.1 without it, and 7.8 with the processors' directives, which
exclude the JDK's code. Their effect under load was not measured, so controllers do not use them. The time of a first election with the compiler was not measured either.

## CPU time

Single runs on 14 cores of a machine that other work kept busy, with ext4. The later builds also have the transport's changes, so these are not the gains of this work alone.

| | Before | With the compiler and the first three changes |
| --- | --- | --- |
| Controllers at 1.5 million `freight` events/s and a label share of 0.02, ns per event | 716 | 528, while the load generator's own time rose by 19% |
| An idle cluster with 3 processors, 12 to 24 s after its start, cores | 1.03 | 0.71, of which the compilers took 0.21 |

With the fewer progress reports too, the idle cluster took 0.68 cores, which is within the noise. So messages no longer dominate: the role threads took 0.35, probably for their polls every 5 ms, and the compilers 0.20.
A longer idle poll needs another way to detect a node's own pauses, which every timeout of a peer relies on.

On a quiet 32-core machine with 400 processors, one run each, the controllers took 550 ns per event at 1.5 million events/s before all changes of this release's event path and 285 after, and 200 and 135 at 6 million.

## Tests that depended on their random stream

| Test | Finding | Change |
| --- | --- | --- |
| `LostInputReportTest.usesACopyOnANodeThatIsNoHolder` | It failed for 15 of 20 seeds. In 11, a run from before the sink's third copies was still unscored, and so was really lost. In the others, the sink supplied one run per 1.5 s | The processors stop 100 ms after the copies begin. The sink supplies up to 8 runs at once |
| `SimulationTest`, a source and a sink down together | In one seed the two were the holders of an unscored run, for which the guarantees allow a wait | The schedule then disables only the source |

## Not built

| Option | Reason |
| --- | --- |
| Entries to the second follower only every 10 ms | It would save an estimated eighth of the controllers' time. Each commit would wait for the slower of two given disks instead of the second of three |
| The announcement in parallel with the append | A witness could then report a position that never commits, and no log would be admitted |
| Entries to uninvolved sources only every 10 ms | It would save an estimated 4,500 messages a second at 16 sources, and none at 2. A source computes its credit from the end of the order, and under `handoff` it needs the next run's holders |
