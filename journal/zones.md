# Zones

## Problem

Nodes knew hosts, but not zones. With 4 sources and 4 sinks on six hosts of three zones, both copies of a record could be in one zone, and destroying it lost
acknowledged events. Two sinks on one host also counted as two copies of a result.

## Decisions

**One start labels all members.** A starting node used to record only its own addresses. Doing the same for zones would leave a labelled and an unlabelled node of one
host with different names, so they would count as separate during a rolling restart. A start therefore records the zone of every member that its file has on
the same host, in one epoch. A file without zones removes none, because nodes may restart with an older file.

**The existing repairs cover labelling.** `HolderReplacer` and `BackupPolicy` already look for a copy outside the holder's zone. Only `CopyCounter` was wrong: it returned 0 whenever all
nodes had their records. It now scans the records once per membership epoch.

**Two sinks of one zone are one copy.** A source then copies their results. If no source is outside that zone, the payload stays until the results are consumed. Exempting
that layout would have released the payload and lost the results with the host.

**A group stays in one zone, unless that breaks P5 for a host.** With 8+2 on six hosts, a spread group has at most 2 members per host, and a group in one zone has 5.
The first run of the experiment used 2+1 with one host per zone, and showed no gain: 312 against 309 bytes per event. That rule had spread the groups.

**A holder counts its own zone's commits** to size the active groups, and those of all zones once its groups are full. A group without any available member is
skipped. Otherwise the substitutes for all groups of a lost zone would come from one following group.

## A stale latency estimate

One of the first 30 simulated seeds stopped the output for 3.2 s. The processors had been paused, so the sinks' latency estimate was high, and a hedge waited 1.6 s for what
looked like congestion. The estimate changes only with completed work, and the cut-off holder completed none.

| Rule | Outcome |
| --- | --- |
| Wait at most 300 ms if the holder has completed nothing for that long | Fixed the seed, but hedged on saturated links: a quiet producer in `FloodTest` waited 185 ms, against a limit of 50 |
| Wait at most 400 ms if the holder, or more than r processors, have sent no message at all for that long | Chosen. All 30 seeds have gaps of at most 493 ms, and `FloodTest` passes |

## Measurements

`experiments/zones/measure`, with the whole cluster and its clients on 4 cores of a machine whose 32 cores had a load average of 50 to 280. The nodes had small heaps and
only the C1 compiler. Each row is one run, so the times are upper bounds rather than figures to quote.

**Losses** at 20,000 `gaussian` events/s and label share 0.1. Every run has each zone cut off and destroyed, under load and under a backlog of 4 s. No invariant failed.

| Groups | Sources and sinks, each | Losses | Longest pause of a producer, ms | Longest pause of the output, ms | Longest catch-up with empty disks, s | Results checked |
| --- | --- | --- | --- | --- | --- | --- |
| 2+1, spread | 2 | 15 | 178 | 216 | 15 | 5,583,653 |
| 2+1, spread | 4 | 15 | 380 | 560 | 23 | 7,492,374 |
| 3+1, one per zone | 2 | 12 | 503 | 488 | 15 | 4,857,044 |
| 3+1, one per zone | 4 | 12 | 660 | 970 | 34 | 7,624,460 |

With a group per zone, every pause above 300 ms came under a backlog, where the 400 ms above can apply twice. A zone that was only cut off caught up within 3.5 s.

**Traffic** with 2 sources, 3+1 and `freight` at label share 0.02. The bytes include headers and the fixed traffic, which dominates at 10,000 events/s.

| Zones | Events/s | Added round trip, ms | Bytes between zones per event | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Not declared | 50,000 | 0 | 286 | 72 | 315 |
| Declared | 50,000 | 0 | 184 | 66 | 154 |
| Declared | 50,000 | 2 | 204 | 98 | 195 |
| Declared | 50,000 | 10 | 423 | infinite | infinite |
| Declared | 10,000 | 2 | 561 | 103 | 216 |
| Declared | 10,000 | 10 | 594 | 195 | 419 |

`bench` counts refused and missing events as infinitely late. In that run every event got its result, so they were refusals. The cause is unknown: the delay is added by processes that shared
the 4 cores.

## On an idle machine

One run of each row, on a 32-core AMD EPYC virtual machine with ext4. The clusters with 2 and with 4 sources ran at the same time, on 16 cores each, with the default heaps and compilers, and one group of 3+1 per zone.

**Losses** at 100,000 `gaussian` events/s and label share 0.1. No invariant failed, and every pause was below 1 s.

| Sources and sinks, each | State | Losses | Longest pause of a producer, ms | Longest pause of the output, ms |
| --- | --- | --- | --- | --- |
| 2 | Load | 8 | 406 | 140 |
| 2 | Backlog of 4 s | 7 | 381 | 836 |
| 4 | Load | 8 | 148 | 104 |
| 4 | Backlog of 4 s | 7 | 706 | 827 |

The runs checked 23,721,415 and 24,924,775 results. A zone that was cut off caught up within 4.1 s, and one with empty disks within 8.1 s, including the start of its nodes.

**The delay was the emulator's.** With `vde_switch` and `wirefilter`, 20,000 events/s at a round trip of 10 ms had a median of 3 s and 660 bytes per event. `delay_link.py` keeps the order and passes segments of up to 64 KiB, and the same load then had 68 ms and 402 bytes.
So the earlier rows with a round trip measure that link. The bytes now have the headers of those large segments, as they always had at a round trip of 0.

**Traffic** at 100,000 `freight` events/s and label share 0.02, for 15 s:

| Sources and sinks, each | Added round trip, ms | Bytes between zones per event | p50, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| 2 | 2 | 168 | 29 | 96 |
| 2 | 10 | 180 | 79 | 231 |
| 4 | 2 | 266 | 36 | 95 |
| 4 | 10 | 973 | 3,277 | refusals |

The simulation does not show the last row's overload. With a round trip of 10 ms on every link, 2, 4 and 8 sources all had a median of 84 to 89 ms and a maximum of 132; with 2 ms, 22 to 25 and 34.
A result thus needs about eight round trips in sequence.
Nor did a later build with early dispatch on all 32 cores: 236 bytes per event, a median of 79 ms and a p99.9 of 255. Which of the two differences ended the overload is unknown.
