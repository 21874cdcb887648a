# Where the time goes with two sources

## Questions

The user's layout, 2 sources, 2 sinks and 400 processors at 1.5 million events/s, missed 200 ms on separate machines in four of six runs of 205fe471.
The time was in the stage `queue`, and stopping nodes on one machine did not reproduce it. These questions need separate machines:

1. What does a request in `queue` wait for: credit, unsynced events, the copy's connection, the disk or a core?
2. What do no credit at all, early dispatch and `lookahead` each gain there?
3. With the resulting change, does that layout stay within the limit, in turn with 205fe471 and with plain sockets? Do 3 sources through each fault?
4. Do 16 sources carry 10 million events/s through the pause of a source and a sink, and does every backlog drain?
5. Does the final build, whose credit and delivery changed after the first comparison, meet the limit on another fleet?

Questions 1 to 3 and 5 need the layout itself, 148 cores, and 8 more for the third source.

## Method

Shared virtual machines as they came, with ext4, a round trip of 2 ms, traffic tunnelled through their own cores, and no TLS. The 2 sources, the 2 sinks and the checker have 8 cores each,
and the 3 controllers and 4 generators have 4. The 400 processors share 40 machines of 2 cores, and 2 of every group are killed. 16 producers send 1.5 million flights/s with unique ids, 2% labelled, which pack to 49 bytes.
Every result was checked, and none was wrong, missing or refused. *Sockets* is a program that moves the same bytes between the same machines, without disks, consensus or arithmetic. Times are in ms.

`experiments/two-sources/trace.patch` logs each run, each sync, each late poll, and the reason why the head of a source's queue waits. The noise changes from second to second,
so the compared variants took turns within one run, every 5 to 8 s. A traced request lasts from its arrival at the source to its results at the faster sink. The clients add about 12 to the median.

## The table

The flow control of 205fe471, in 30 s of one run: 354,519 requests. On average, the sources lost 1.0 and 2.4 of their 8 cores to steal, the sinks 0.8 and 3.4, and the generators up to 1.9 of 4.

**The limit.** An event needs 12 network hops of 1 ms and 2 syncs of 2 ms in series, and waits 5 for its run: 21 on quiet machines. On these, sockets had a median of 30 to 40, and a p99.9 of 182 before this run and 350 after the next.
The whole path took 68 at the median, and the worst latency of a second was above 200 in 7 of 28 seconds, up to 776.

| Phase | Half have finished | 90% | 99% | The last | The typical request | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 5 | 15 | 242 | 560 | 5 | **297** |
| waiting for the run's interval | | | | | 5 | 0 |
| for credit, which the order holds | | | | | 0 | **214** |
| for credit, which unsynced events hold | | | | | 0 | **82** |
| for the bound on uncommitted bytes | | | | | 0 | 0 |
| `store` | 12 | 30 | 71 | 145 | 13 | 56 |
| the local disk | 2 | 5 | 15 | 48 | 2 | 7 |
| the copy's connection and disk, at the same time | 12 | 27 | 67 | 144 | 12 | 50 |
| `commit` | 15 | 26 | 44 | 142 | 16 | 28 |
| From the commit to the results | 21 | 41 | 80 | 178 | 21 | 68 |
| Total | 56 | 123 | 350 | 690 | 56 | 449 |

The last two columns are means over the middle tenth and the slowest hundredth of the requests, by their total. In 85 of those 297 ms the role thread was also late, for lack of a core.

| Machine, over the whole run | Computing, cores | Its role thread | Steal | Receiving, MB/s | Sending, MB/s | Waiting, share of its cores |
| --- | --- | --- | --- | --- | --- | --- |
| Sources | 3.1; 2.2 | 0.32; 0.26 | 1.0; 2.4 | 58; 37 | 154; 72 | 48%; 43% |
| Sinks | 1.9; 1.6 | 0.34; 0.27 | 0.8; 3.4 | 79; 76 | 47; 13 | 66%; 38% |
| Controllers | 0.4 to 0.5 | 0.11 to 0.13 | 0.2 to 0.3 | 1 | 2 to 4 | 80% |
| Busy machines of processors | 0.3 to 0.4 | | 0.0 to 0.2 | 8 to 35 | 6 | 70 to 85% |

A link carried up to 320 MB/s without steal, and 90 to 140 at a steal above 3. A source's disk synced for about a fifth of the time: 2 ms for each run of 10.

**Why the last were last: they waited for others, through the credit.** Two sources could admit 80 ms of the peak rate for each round of the time after the commit, the excess of `store`, and 10 ms.
Steal at a sink or at the holder of the copies raised that sum above 80 for a few hundred ms. The admitted rate then fell below the load, the peak rate followed it,
and the waiting requests became a backlog that drained only when the noise ended. A delay of 100 thus became one of 400 to 1,000. The window's allowance for stalls did not apply, because replies kept arriving.

**Wrong guess:** that stopping nodes would reproduce this. A stop is a stall, which the window covers. A delay without a stall does: with each worker task of the sinks 60 ms slower, the simulation's worst latency is 568 to 952 in four seeds.

## The changes, each alone

| Variant, on the fleet | Median of the traced requests | After the commit | The slowest 1%: total | Of which for credit |
| --- | --- | --- | --- | --- |
| First run: 205fe471's flow control | 56 | 21 | 449 | 296 |
| Early dispatch and `lookahead` | 37 | 6 | 438 | 315 |
| And a window of 160 ms | 44 | 7 | 430 | 119 |
| Second run, calmer: early dispatch and `lookahead` | 41 | 7 | 206 | 35 |
| **And the steady credit** | 41 | 7 | 209 | 2 |

Early dispatch and `lookahead` gain 15 to 19 at the median, and nothing in the tail. They were not timed apart. The second run was too calm to show what the steady credit gains in the total, so that rests on the simulation:

| Worker tasks are slower at | By, ms | Worst latency without the steady credit, 4 seeds | With it |
| --- | --- | --- | --- |
| Both sinks | 60 | 568 to 952 | 197 to 206 |
| Both sinks | 120 | 1,280 to 1,490 | 378 to 412 |
| Both sources | 60 | 266 to 630 | 195 to 206 |
| Both sources | 80 | 627 to 1,372 | 390 to 858 |

**The steady credit** (`source.SteadyCredit`) separates the two purposes that one window served. The window stays as short as a quiet producer needs beside a flood.
The load that the cluster has been carrying is admitted whatever the latency, up to 400 ms beyond the window. It also ends the wait of up to 400 ms at the start of an outage.
Its cost: a flood that follows a load near the capacity fills the processors' links further. In the simulation, two sources then delivered 28,000 to 37,000 events/s instead of 21,000, and the quiet producer's worst latency was 221 to 267 instead of 173 to 216, at a base latency of 91 to 153.

### What lost

- **A longer window.** At 160 ms it still throttled, and it doubles the queue that a flood keeps in front of a quiet producer.
- **The plain window** from a run's close to its results was not built again. It also computes its size from the rate that it limits, so a delay above the window still starts a backlog.
- **Dispatch by a sink** while the source's copies are late (`experiments/two-sources/sink-dispatch.patch`), since the sinks send little. It looked best in the first run, with a slowest 1% of 252 against 438, but those turns differed in steal.
  With `freight` rows, where a source sends 265 bytes per event, the slowest 1% was 349 with it and 320 to 394 without: the time moved from `store` to a sink with steal, and then delayed the whole order.
- **Early dispatch under any load.** With two sources that pause in turn on a saturated link, 46% of the micro-batches were dispatched twice instead of 11%, and the output fell from 42,000 to 35,000 in 4 s, because both attempts of a hedged request were dispatched.
  Skipping it after a pause, or after a commit of mostly duplicates, gained almost nothing. Skipping it while a record has waited 50 ms gives 35% and 36,000, so most of that cost remains; 25 ms gave 28% and 39,000, but would skip a sixth of the fleet's runs.
  On a second fleet, the slowest 1% was 161 with the rule of 50 ms and 263 without it, in alternate turns of one run.
- **`lookahead` for two sources at any label share** failed four cases of `CongestionTest`, whose links cannot carry the labelled rows.

## The table after the changes

The turns with the steady credit in the second run: 377,668 requests. The sources lost 1.1 and 1.9 cores to steal, the sinks 2.1 and 0.6, and the checker 1.8. They computed on 2.9, 2.3, 1.7 and 1.6 cores, and sent 141, 83, 15 and 35 MB/s.
That run had a median of 54 and a p99.9 of 225 over all its turns; sockets had 40 and 350 directly afterwards.

| Phase | Half have finished | 90% | 99% | The last | The typical request | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `queue` | 5 | 10 | 24 | 88 | 5 | 16 |
| for credit | | | | | 0 | 2 |
| `store` | 13 | 39 | 86 | 137 | 14 | 67 |
| the local disk | 2 | 7 | 28 | 74 | 2 | 19 |
| `commit` | 14 | 35 | 66 | 147 | 15 | 63 |
| From the commit to the results | 7 | 16 | 60 | 123 | 7 | 63 |
| Total | 41 | 95 | 184 | 284 | 41 | 209 |

The last are now last because of slower machines: a request meets a stall in each of three phases, and each is about as short as the timeout of its hedge.

## Against 205fe471 and sockets

A second, calmer fleet, on which one sink lost over 4 cores to steal most of the time, and the other about 2. Each run lasted 30 s after 12 s of warm-up, in the order of the rows. The new build is f25a7dcb.

| Round | Sockets: p50 | p99.9 | 205fe471: p50 | p99.9 | New: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 36 | 127 | 42 | 128 | 34 | 120 |
| 2 | 24 | 68 | 46 | 139 | 38 | **272** |
| 3 | 33 | 149 | 66 | 181 | 48 | 144 |
| 4 | 34 | 298 | 46 | 163 | 35 | 129 |
| 5 | 33 | 97 | 36 | 109 | 49 | **496** |

**The limit is missed in two of five runs, where 205fe471 met it in all five.** In both, a source lost 2 to 3 cores for about 2 s, and no request waited for credit: the mean of `queue` stayed below 9.
To see whether the new build handles such an episode worse, one source was stopped for two thirds of 1.5 s, in stalls of 25 on average, once in each turn of 6 s. Four consecutive turns had the same stalls.

| Variant | The worst latency of each turn | Their mean | Median | The slowest 1% of the traced requests: for credit | After the commit |
| --- | --- | --- | --- | --- | --- |
| 205fe471's flow control | 229, 164, 285, 243, 210, 213, 374 | 245 | 76 | 155 | 41 |
| The steady credit | 211, 266, 224, 183, 264, 234, 170, 258 | 226 | 74 | 0 | 71 |
| And early dispatch | 261, 221, 196, 237, 222, 285, 199, 265 | 236 | 74 | 19 | 60 |
| And `lookahead`, as built | 253, 192, 292, 310, 327, 212, 257, 299 | 268 | 63 | 0 | 101 |

Every variant misses 200 in such an episode, and its acknowledgements do too: their p99.9 was 235 over the run. So the old build probably met no such episode in its five runs.
`lookahead` gains 11 at the median, and may cost 30 in the tail while both sinks lack cores, which is within the spread of these turns. It was kept.

### The final build on a third fleet

Commit 64c01f33. Here the sources had the steal, and the sinks were calm. The order was sockets, the new build, 205fe471. The limit is 200, or 1.25 times the sockets' p99.9 if that is higher.

| Round | Sockets: p50 | p99.9 | New: p50 | p99.9 | Steal at the sources | 205fe471: p50 | p99.9 | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 41 | 851 | 39 | 105 | 1.7; 0.7 | 58 | 287 | 1.5; 1.6 |
| 2 | 29 | 406 | 44 | 186 | 2.5; 1.3 | 40 | 138 | 0.7; 0.9 |
| 3 | 35 | 724 | 32 | 95 | 0.4; 0.5 | 51 | 229 | 2.1; 0.8 |
| 4 | 31 | 282 | 48 | **772** | 3.6; 1.7 | 44 | 118 | 1.8; 0.3 |
| 5 | 23 | 104 | 48 | 153 | 2.4; 0.3 | 48 | **502** | 0.8; 1.4 |

The new build is below 200 in four runs, and 205fe471 in two. In the late run, both sources lost 3.4 to 4.3 cores for 4 s. The last median is 2.1 times that of sockets. The warm-up runs of 10 s had a p99.9 of 170, and 492 for 205fe471.
Over both fleets each build was below 200 in seven of ten runs, so **these runs do not show a better tail**; the steal of a run decides more than the build. The median of the medians fell from 46 to 42.

### Three sources through each fault

The same fleet with a third source, one run of each half. A cell has the worst latency until the next fault, 7 to 9 s later. The first four rows ran on f25a7dcb with the trace, and the others on f52857d0.
205fe471 did not run here; on [earlier fleets](separate-machines.md#the-users-load-commit-fbb6726d), with `freight` rows, 20 and 21 of the 36 were late, by up to 2,726.

| Fault | Source | Sink | Controllers |
| --- | --- | --- | --- |
| Pause, 100 ms | **269** | 187 | Leader **229**; follower 162 |
| Pause, 2 s | **281** | **225** | Leader 198; follower 157 |
| Stutter | **258** | **283** | Leader **246**; follower **255** |
| Kill and restart | **214** | 139 | Leader **248**; follower **248** |
| Partition | **617** | 102 | 169; 154; 111 |
| 1% loss | 110 | 107 | **222**; 112; 100 |
| A tenth of the bandwidth | **216** | 104 | 103; 93; 87 |
| Slow disk | 160 | 92 | 104; 97; 94 |

14 of 36 are late. The two runs had a p99.9 of 225 and 439. The source's partition stopped the output for 435, which suggests one of the sinks' two waits of 400 before a hedge.
That is not established: 144 simulated partitions, also partial ones, beside stalled sinks had a worst latency of 153.

## Sixteen sources

Question 4, on the layout of [the earlier fleets](separate-machines.md#sixteen-sources): 356 cores. A source and, 12 s later, a training sink pause for 2 s. The new build is 78a07dac with the trace. The builds took turns, for 36 to 42 s each.

| Million events/s | Sockets: p50 | p99.9 | 205fe471: p50 | p99.9 | New: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 24 | 72 | 43; 54; 42 | 128; 173; 131 | 44; 51; 43 | 131; 147; 106 |
| 15 | 36 | 65 | 68 | **230** | 64 | **280** |

Both builds meet 200 at 10 million, and no backlog remained. This fleet was calm, so it does not show whether the steady credit ends the collapses of the noisy ones.
At 15 million, one sink lost 4.2 cores to steal and fell behind for both runs. Its partner decoded their quarter alone, with 0.64 cores in its role thread, and the busiest source sent 237 MB/s.

Four more runs at 10 million are void, two of each build: the driver started 21 s late on some machines, so the next run's set-up stopped most processors before their end.

## A flood at eight sources

`experiments/overload/measure-sources 8` on an idle 32-core machine, at 78a07dac with the trace. 10 million events/s follow a steady 6 million. No result was wrong or missing. A cell lists every run.

| Window; refill period | Output in the first 4 s, million/s | In the next 10 s | The quiet producer's worst latency in the first 4 s | In the next 10 s | Late seconds of those 10 |
| --- | --- | --- | --- | --- | --- |
| **180; 75, as built** | 6.2; 6.0; 6.2 | 8.2; 7.8; 8.2 | 573; 563; 587 | 239; 266; 243 | 10; 10; 10 |
| The same without the steady credit | 6.8; 6.3 | 8.2; 7.8 | 376; 369 | 237; 260 | 10; 10 |
| 120; 75 | 6.2 | 8.3 | 586 | 233 | 1 |
| 100; 45 | 6.0 | 8.4 | 579 | 209 | 1 |
| 80; 30 | 5.5 | 8.0 | 663 | 196 | 0 |

- **The steady credit costs a quiet producer 200 ms in a flood's first seconds.** Probably the flood's requests take the cores, the output falls below the steady rate, and the flood gets the credit that is meant for the earlier load.
- **A shorter window lowers the settled delay at the same output.** None was adopted: each has one run, and each leaves less room for draining a backlog on a noisy fleet, which was not measured.

## One machine against 205fe471

Three alternating runs on an idle 32-core machine with ext4, at 8d5be63c for the floods and c5a39aea for the rest. No result was wrong, missing or refused. The first flood of 205fe471 in each row had a steal of 2.

| Flood of 10 million/s | Build | Output at 6 million offered, or its highest before | In the first 4 s | In the next 10 s | The quiet producer's worst latency: first 4 s | Next 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| 2 sources | 205fe471 | 5.8; 6.0; 6.0 | 5.3; 6.6; 6.1 | 6.3; 7.7; 7.8 | 184; 206; 213 | 209; 163; 187 |
| | New | 6.0; 6.0; 6.0 | 6.1; 6.4; 6.7 | 7.5; 7.6; 7.7 | **507; 506; 439** | 144; 168; 193 |
| 8 sources | 205fe471 | 4.6; 5.9; 6.0 | 4.3; 4.2; 5.3 | 4.7; 6.2; 6.7 | 549; 605; 449 | 777; 330; 298 |
| | New | **5.5; 5.5; 5.3** | 5.4; 5.1; 5.7 | 6.2; 6.1; 6.4 | 377; 380; 343 | 272; 292; 277 |

**One regression is open.** With 2 sources, a flood's start delays a quiet producer over twice as long, [because of the steady credit](bugs/latency/flood-takes-steady-credit.md).
With 8, the lower output at 6 million [did not reproduce](bugs/latency/eight-sources-near-capacity.md).

**Failed attempt** at the first: discarding the steady rate at any throttling, within 100 ms (`experiments/two-sources/discard-at-throttling.patch`). It gave 634, 530 and 463, against 541, 416 and 474 without it.
So the flood probably takes the steady credit before any request is throttled.

| Figure, with 100 processors | 205fe471 | New |
| --- | --- | --- |
| The nodes' CPU seconds per million events, at 1.5 million/s | 2.86; 2.35; 2.48 | 2.59; 2.69; 2.67 |
| At 6 million/s | 1.87; 1.90; 1.82 | 1.90; 1.96; 1.98 |
| Median / p99.9 at 1.5 million/s | 17/29; 15/25; 16/27 | 15/24; 15/26; 15/25 |
| At 6 million/s | 31/63; 31/60; 31/64 | 30/80; 30/60; 30/60 |

The medians of the CPU time are 8% and 4.5% higher. The processors need a fifth to a quarter more, since early dispatch [wakes them three times for a run](bugs/latency/early-dispatch-cpu-time.md).

| Stopped nodes and their share of the time, at 1.5 million/s | 205fe471: median / p99.9 | New |
| --- | --- | --- |
| None | 21/33; 21/32; 20/32 | 20/30; 20/31; 19/29 |
| Sources, 0.5 | 79/291; 73/184; 73/206 | 57/198; 63/200; 56/186 |
| Sources, sinks and controllers, 0.25 | 62/225; 58/191; 52/152 | 48/150; 51/171; 47/179 |
| Sources and controllers, 0.5 | 127/383; 100/235; 98/222 | 88/299; 80/256; 81/224 |

## What stands in the way

- **Two sources and a stall.** The table after the changes has no wait for the product's own limits left. A request at a stalled source waits for its producer's hedge, 25 plus twice the usual latency, and its copy then waits for the same stalled source or for a sink.
  Sending every request and every copy twice would remove those timeouts, but double the bytes on links that carry only 90 to 140 MB/s under steal.
- **`commit`** is the longest phase of a typical request, 14 to 24 for six hops and a sync. A source has one proposal in flight, so a run also waits for the one before it. That was not changed.
- **One window** in place of the four was not built. The steady credit is a fifth part, and the window's allowance for stalls may now be redundant; that was not tried.
- **A flood with five or more sources** still keeps 180 ms of events in front of a quiet producer. [A shorter window](#a-flood-at-eight-sources) needs a check on noisy machines.

These runs took 388 core-hours.
