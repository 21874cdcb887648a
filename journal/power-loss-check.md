# The check of 0.5.0, on disks that lose unsynced writes

A model that wrote none of the product audited and extended [experiments/history-check](../experiments/history-check/README.md). The [earlier checks](independent-check.md) of this event path
had no power loss, rolling upgrade, full backlog or challenger, and no dense job with early dispatch under `handoff`.

**Result.** No acknowledged event was lost, repeated, reordered or scored wrongly, and no defect was found. **The time limits are not verified here:** the machine's 32 cores mostly had a load average of 100 to 400.

## How to lose unsynced writes

| Option | Outcome |
| --- | --- |
| SIGKILL | Loses nothing that was written |
| ext4 on a loop device, with the shutdown ioctl | Worked in a trial, but drops only the page cache. The nodes write with `O_DIRECT`, so a missing `fdatasync` would pass |
| **ext4 on a loop device over a FUSE file with an undo log** | Also drops all or a random half of the blocks since the device's last flush, and gives slow and full disks. Chosen |

The first power loss dropped no block on any of ten disks, because a sync took 1 ms. Syncs now stop up to 40 ms before the cut, and a disk typically loses 0 to 20 blocks, at most 280.
As a control, nodes whose `fdatasync` does nothing failed at their first power loss: the cluster reported lost input.

## Audit of the checker

It accepted an empty or short read of one side of the sink pairs, and never read a released offset. Both are checks now. It has 32 kinds of doctored record, and has detected each;
the new ones cover those reads, P7, a promoted model and a pause. The first doctored pauses, of 51 and 1,001 ms, proved nothing, since this machine missed those limits anyway. They are now 1,000 s.

## Runs

Each cluster had TLS, three zones and, but for one, the code 2+1, with 10 to 200 producers of small requests, 23 shards and 105 filters. To save CPU time, all but two ran without the optimizing compiler, and so with the scalar kernels,
and with the serial collector. Most had 3,000 to 7,000 events/s, and fewer faults than their scenario has by default. *Power* means a power loss of every node.

| Commit | Job | Results | Faults |
| --- | --- | --- | --- |
| 205fe471 | Hashed, 2^20 | 2,695,300; restored: 1,079,073 more | Power, also behind slow sinks and with a wiped sink. The training pair's power, stalls, a partition, a wiped zone, old disks, killed commands. A backup; power just after the restore and under load |
| 205fe471 | `handoff`, 4 sources | 2,423,537 | A source's power, stalls, a partition, power behind slow sources and controllers, a wiped zone, a backup. No `replay`, and the restore was not checked |
| 205fe471 | `auto` | 3,661,056 | A zone upgraded, power, a zone rolled back, every node upgraded, finalization, power, a wiped zone |
| 205fe471 | `auto`, bound of 64 MiB | 3,167,555 | Floods, power at the bound, full disks, paused processors |
| cfe5924a | `lookahead`, 2 sources | 772,254, and a restore | As for `handoff` above |
| cfe5924a | `lookahead`, 4 sources; `handoff`, 2 sources | 889,117; 582,013 | A source's power, stalls, a partition, power behind slow disks, a wiped zone |
| cfe5924a | `auto` | 3,675,574 | Floods until full disks refused them, once with a power loss of every sink |
| cfe5924a | Hashed, 2^18 | 1,586,052 | A source and a pair added, the first ones removed, power after each, partitions, an old disk |
| After eacf3602 | `coded`, with `produce` and `consume` of 0.4.0 | 442,434 | Stalled and killed processors, power, a wiped zone |
| After eacf3602 | Challengers, two sink pairs | 1,090,724, and a restore | 8 promotions, a training sink's power and partition, power, a wiped zone, a backup |
| a64cab69 | Challengers, one pair, default JVM options | 1,484,652 | 17 promotions, a sink's power, stalls, power |
| a64cab69 | 32,000 events/s, 4 sources | 8,670,911 | r processors of each group killed, all paused, a source's power, power, a wiped zone. `replay` was stopped after a third |
| **Final code** | `lookahead`, 2 sources | 2,649,828 | An upgrade, rollback and finalization, power with mixed releases, a wiped zone |
| **Final code** | `handoff`, 4 sources | 772,440 | Stalls, a partition, power behind slow controllers, a pair added, a source and a pair removed, a wiped zone |
| **Final code** | `auto`, bound of 64 MiB | 2,847,151 | Floods, also with full disks, power at the bound, paused processors |
| **Final code** | Hashed, 2^18, challengers, one pair | 724,215; restored: 112,922 more | 8 promotions, a backup, power, also just after the restore, and the faults of the last table |
| **Final code** | The code 8+2, 14,000 events/s, default JVM options | 1,281,694 | Faults of r processors of each group, lossy links, a paused training sink, the leader's power |
| **Final code** | Hashed, 2^20, challengers, two pairs | 11,854,761 | 53 promotions, power twice, the training pair's power, stalls, a partition, a wiped zone, old disks, a backup. **Stopped for lack of CPU time**, so a separate script checked only acknowledgements, order and equal reads, and the model for the first 11,037,545 results |

The final code is that of 084575a5 and fbb6726d. Other runs ended early without a defect of the product. Twice, a `produce` that was still starting exited when the cluster was down for 30 s.
Once, the recorder stopped a subscriber while the flood still waited for space. Two more were stopped in their first faults, for lack of CPU time or to free the machine.

## Promises

| Promise | Recorded | Verdict |
| --- | --- | --- |
| P1, P10 | Every send, acknowledgement, opening and fencing | Held: each acknowledged event has a result after each power loss and lost disk or zone |
| P2 | Every result of every reader, their commits, each side of the pairs alone, and a released offset | Held |
| P3 | The times of sends and acknowledgements | Held |
| P4, P6 | SGD, job updates, rollbacks and freezes from the manual's formulas, and `replay` | Held; the worst relative error was 3.6e-15 |
| P5, P8, P10, P11 | Progress during each fault that must be tolerated | Held. For the limits, see below |
| P7 | Refusals, `backlog_bytes`, and the retained bytes by the manual's formula | Held: at most 83% of the bound, and 489 MiB resident with heaps of 512 MiB. The flood was refused first, at most 163 ms after its last acknowledgement |
| P9 | Acknowledged minus delivered events | Every backlog drained by itself; the largest of the run at 32,000 events/s had 769,000 events, and drained at 91,000 a second. That rate was not compared with the highest sustained one |
| P11 | Mixed releases; a backup's results, sequences and positions | Held |
| Promotion | The exported model, and every later prediction | Held. With one sink pair, the checker's own challenger had the intercept of all 25 promoted models, 0 to 94 updates before the promotion |

With two pairs, it reproduced only 5 of 64 promoted models. The first guess was a defect, but `challenger_trained_ratio` was about 0.98:
a holder sends the labels to the other pair when the training pair is late, and the manual says that challengers omit such micro-batches.

After a power loss at a bound of 64 MiB, the quiet producer was refused briefly with a quarter or more of the bound free, while it repeated some thousand requests of one event.
The likely cause is that each source counts a producer's uncommitted bytes once for every source. That was not isolated.

A backup of 172 MB, mostly hashed weights, took 160 s on the overloaded machine. It was not profiled.

## Time limits

The pauses followed the machine's load, not the fault. Without a fault, the output paused for 54 ms to 1.5 s.

| Fault | Load average | Longest pause of the output | Latest result |
| --- | --- | --- | --- |
| A step of the rolling upgrade | 226 to 414 | 0.6 to 2.8 s | 1.9 to 5.4 s |
| The same | 128 to 207 | 162 to 311 ms | 0.3 to 1.1 s |
| Finalization | 121 | 49 ms | 103 ms |
| A wiped zone | 96 and 99 | 259 and 103 ms | 642 and 174 ms |
| A wiped zone | 209 to 316 | 0.5 to 3.1 s | 1.1 to 9.2 s |

In the last run with challengers, the other load had a low priority. The rate was about 6,000 events/s, and each fault occurred once.

| Fault | Longest pause of acknowledgements, ms | Of the output, ms | Latest result, ms |
| --- | --- | --- | --- |
| None | 56 | 54 | 120 |
| r processors of each group paused | 45 | 32 | 64 |
| The same killed and restarted | 93 | **104** | 222 |
| A source's power loss and restart | 131 | 162 | **306** |
| A source's slow disk; its partition | 56; 102 | 37; 49 | 101; 119 |
| A training sink's power loss and restart | 175 | 140 | 181 |
| The leader paused | 64 | 45 | 80 |
| A zone cut off | 117 | 98 | 124 |
| A backup | 60 | 51 | 87 |

Under 8+2 on the same machine, the output paused for 158 ms without a fault, just after the start. With r processors of each group paused, cut off or lossy it paused for at most 49 ms, and with them killed and restarted for **95 ms**.
The latest result was at most 146 ms late through a lossy source, a paused training sink and the leader's power loss, and **230 ms** with a lossy leader.

## Not covered

An idle machine; most faults of the scenario `limits`; the main job's rate; the exact rounding of a margin, except by `replay`; optimizers other than `sgd` for the served model;
`skip-lost` and `declare-lost`; clients that run through a restore; Kafka. The next release is a patched copy of this one.
