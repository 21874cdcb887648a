# Small requests from 10,000 producers

## Problem

A request of 10 events cost the nodes 113 µs. The client packed it, and the holder unpacked and repacked it to form a micro-batch. Every node looked up its producer five times in a `TreeMap`.
Each request woke the source's role thread, and each Java producer had its own thread and connections, so one process could not even offer the load.

## What was built

| Change | Reason |
| --- | --- |
| Small requests travel unpacked, and `RunPacker` packs each micro-batch of them once | The column headers of 10 rows cost more time than the rows. The price is 350 bytes per event on the client's link |
| A call's requests are adjacent in a run | Full requests would otherwise cut the small ones between them into micro-batches of their own |
| A hash map of producers; at most 8 charges per micro-batch, sampled by events | Both run on every controller, source and sink. The charges were half of the time of applying a commit |
| A request that follows any other within 5 ms does not wake the role thread | The rule had counted only requests of the same call |
| A call that uses little of its credit counts as a fraction | 700 quiet calls would leave the busiest producer 100 KB, where it needs 700 KB |
| Every 128 waiting calls lengthen the heartbeat interval | On a starved machine, heartbeats were over a quarter of the role thread's time, and grew with the delay that they caused |
| Java clients share threads, and producers share connections | 10,000 producers run in one process |

The changes were not timed one by one: the only idle machine was available for one set of runs.

**Not built: one range for a producer's consecutive requests.** After a hedge, the other source may have committed only the first requests of such a range, so it must keep each request's counts, or be refused.
What remains to save is the id and its lookup. Applying all 100,000 ranges a second takes 5% of a source's CPU time, parsing included, and by a rough count Zipf's law lets about half of them merge.

**Not built: sharing in Python.** Six of a producer's nine threads belong to its two calls, and one process is limited by the interpreter long before its threads matter.

## Figures

An idle 32-core AMD EPYC virtual machine, 3 sources, 2 sinks and 20 processors; `freight`, 2% labelled, 1 million events/s. One run each of `experiments/small-requests/measure.sh`, before the changes of the next section.
Every result was checked.

| Load | p50, ms | p99.9, ms | Cores of sources | Sinks | Controllers | Processors | `bench` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 producers of full requests | 14 | 37 | 1.67 | 0.97 | 0.54 | 0.97 | 1.18 |
| 10,000 producers, requests of 10, 1,000 connections to each source | 23 | 59 | 7.44 | 1.46 | 1.05 | 0.97 | 10.71 |
| 3 idle producers | | | 0.19 | 0.15 | 0.16 | 0.04 | 0.25 |
| 10,000 idle producers | | | 0.28 | 0.14 | 0.15 | 0.04 | 0.83 |

**The roofline** is a bare gRPC stream that answers each message at once. Under the same load it took 51.5 µs per request, three times the guess, probably because its threads sleep between requests.
A request costs the nodes 69 µs more than its events do in full requests, which is 1.3 times the echo. With the events' own cost it is 109 µs, or 2.1 times.
The sources' gRPC threads take 40 µs of that, their role threads 18 and their workers 12, half of it for packing.

| Python producers in one process | Requests/s | Median, ms | CPU per request, ms | Cores when idle |
| --- | --- | --- | --- | --- |
| 1 | 95 | 10.6 | 1.8 | 0.005 |
| 16 | 644 | 24 | 1.9 | 0.05 |
| 100 | 676 | 102 | 5.9 | 0.21 |

## The kill of a source failed

In both runs with a kill, the median rose to 340 and 590 ms within a second, and then to seconds. The cluster delivered 0.95 and 0.91 million events/s, refused 5% and 9%, and had not recovered after 18 s. No result was wrong.
The nodes and `bench` took 26 to 27 cores. The guess had been that the restart of a cold source is the danger, but the second run, which had a slow start, failed alike, and both failed before the restart.

No profile of the failure exists. These causes follow from the code and from profiles of a starved machine:

| Cause | Change | Evidence |
| --- | --- | --- |
| Each producer hedges once the latency exceeds about 70 ms, and a quiet one never exhausts its budget. The duplicates add load, and a rejected one makes the holder repack its run | A source with many waiting calls that commits late reports throttling, while its weight is above 50 | In `ManyProducersTest`, a shared delay causes 1.06 attempts per request instead of 1.86. Requiring the full weight and a commit within 50 ms gave 1.54, since both flicker |
| 6,700 calls to the dead source were reopened every 20 to 100 ms, and 1,000 connections redialled every 100 ms | Once a second while the source is unreachable, and every 500 ms on a crowded thread | None |
| `bench` took as much CPU time as the nodes, with 32 I/O threads that slept between requests | Clients beyond the first share a quarter of the threads, and a sender of many producers sleeps at least 1 ms | None |
| A cold source gets its whole part within 3 s | Its weight rises over 20 s if it starts among many requests | On a starved machine, a cold cluster served a tenth of its later rate |

The script now starts 4 sources, because with 3 a role thread is busy 60% of the time, and gets half as much again when a source fails.
The next step would be to serialize the answers outside that thread.

## The kill after those changes

`DURATION=30 experiments/small-requests/measure.sh kill` on otherwise idle 32-core machines with ext4. The source is killed after 3 s and restarted after 6. One run each, and no result was wrong.

| Build | Sources | Warm-up, s | Steal | p50, ms | p99, ms | p99.9, ms | Worst, ms | Refused | Cores of sources | Other nodes | `bench` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4e65d2ec | 4 | 30 | 3.6 | 434 | 8,921 | 9,167 | | 360 | 10.0 | 4.0 | 9.9 |
| 4e65d2ec | 3 | 30 | 7.6 | 18,285 | | | | 10 million | 10.2 | 4.5 | 10.6 |
| f9aa5163 | 4 | 30 | 0.16 | 23 | 364 | 781 | 967 | 0 | 8.8 | 4.1 | 9.0 |
| f9aa5163 | 4 | 60 | 0.01 | 21 | 305 | 564 | 843 | 0 | 8.3 | 3.8 | 8.7 |

**The required 200 ms is missed**, but without steal the cluster now recovers. The worst latency of 2 s was 38 to 77 ms before the kill, exceeded 200 ms only in the 3 s after it, and reached 137 and 166 ms after the restart.
The first two runs were already 2.5 and 18 s late when the warm-up ended, so they show an overload, not the kill. Three sources were not run without steal, so the gain of the changes and that of the fourth source cannot be told apart.
