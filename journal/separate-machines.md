# The event path of 0.5.0 on separate machines

## Questions

One machine has no links to fill, and its stalls are emulated. These questions need separate machines:

1. Does the user's load, 1.5 million `freight` events/s with 3 sources, stay within 200 ms through each fault of the
   [fault matrix](fault-matrix.md), now that messages are cheaper and producers leave slow sources? Partitions, packet loss, slow links and slow disks of a
   real process cannot be run on one machine. The smallest fleet has 3 sources, 2 sinks, 3 controllers, 10 machines of processors, 8 generators and a checker: 90 cores.
2. What limits 16 sources and 8 sinks at 10 million flights/s, and at 3 million with every event labelled? One machine saturates at 8.9 million, and cannot hold 24 busy sources and sinks.
   [0.4.0](scale.md) waited for the slowest holder, and its sinks' role threads were near their limit. The answer is needed twice: before dispatch moves ahead of the commit, to find the other limits, and after it.
3. Does [early dispatch under throttling](flow-control.md) end the throttled state under real steal, which the simulation only models, and what is the next limit at 10 and 15 million?
   With every event labelled, do the training sinks' real links carry `lookahead`, which is faster than `handoff` on one machine? This needs the same 16 sources and 8 sinks.
4. On the release's code: the same rates, also with `freight` and `gaussian` rows and with TLS, and the fault matrix of question 1 at both label shares.

## Method

The machines and scripts are those of [scale.md](scale.md) and [fault-matrix.md](fault-matrix.md): virtual machines on shared hosts, as they came, with ext4, a round trip of 2 ms, traffic tunnelled through their own cores,
no TLS and no ahead-of-time caches. Generators have 2 cores. *Sockets* is a program that moves the same bytes between the same machines, with the same hedges, but without disks, consensus or arithmetic.
No result was wrong, missing or refused in any run. Latencies are in ms.

## Before dispatch moved: commit 80290bb2

### The user's load

Two of the three sources lost 2 to 4 of their 8 cores to steal for the first four minutes, and under 1 afterwards. Sockets had a median of 26 and a p99.9 of 700 in 20 s.
The whole run of 350 s had a median of 70 and a p99.9 of 1,974. A cell has the worst latency from the fault to the next one, and the longest output gap.

| Fault | Source | Sink | Controllers, in turn |
| --- | --- | --- | --- |
| Pause, 100 ms | 1,398 (136) | 328 (93) | Leader 250 (111); follower 1,716 (215) |
| Pause, 2 s | 2,347 (255) | 181 (51) | Leader 420 (127); follower 2,077 (170) |
| Stutter | 299 (66) | 243 (91) | Leader 1,250 (189); follower 685 (156) |
| Kill and restart | 493 (90) | 258 (125) | Leader 1,224 (186); follower 623 (109) |
| Partition | 237 (177) | 281 (127) | 201 (120); 148 (51); 351 (168) |
| 1% loss | 133 (36) | 179 (58) | 390 (84); 120 (40); 106 (37) |
| Slow link | 211 (94) | 420 (91) | 175 (64); 190 (66); 123 (51) |
| Slow disk | 203 (86) | 159 (49) | 109 (29); 174 (52); 202 (61) |

The figures above 1 s are not the faults': a paused follower cannot cause them, and the first began 3 s after its fault had ended. Each coincides with a steal of 4 cores at one source.
The time from a commit to its results then rose from 20 to 90, and requests waited 260 in `queue` even at the source without steal. The credit explains that. With three sources it admits about
`120 ms * peak rate / (25 ms + that time)`, which is less than the load once that time exceeds 95 ms. So a slow holder lowers the whole cluster's rate, and not only delays its results.

### Sixteen sources

Flights, 160 processors on 40 machines with 2 of every group down, and 32 producers. These runs had no further fault.

| Million events/s | Label share | Seconds | p50 | p99.9 | Acknowledgements: p50 | p99.9 | Sockets: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.02 | 20 | 83 | 445 | 46 | 219 | 33 | 80 |
| 15 | 0.02 | 16 | 114 | 381 | 51 | 326 | 39 | 137 |
| 3 | 1.0 | 16 | 61 | 136 | 41 | 116 | | |

- The rate is no longer the limit: 0.4.0 peaked at 11.7 million. At 10 million, the sinks' role threads used 0.4 to 0.55 cores and the leading controller's 0.3.
- The stages' means at 10 million were `queue` 15, `store` 16, `commit` 11, `train` 12, `process` 8 and `decode` 5.
- The acknowledgement alone misses 200 ms. A producer hedges after 25 ms plus twice the usual latency, and the hedge then takes that latency again. So each ms before the commit costs three in the tail.
- The worst second at 10 million, 480, had ordinary acknowledgements. Both sinks of one pair had steal in that run, 4.2 and 2.0 cores, and the order still gave that pair a quarter of the events.
- Producers did leave the two sources with a steal of 3.6 and 2.4 cores: they kept 0.09 and 0.39 million events/s, of an equal part of 0.63.

## Early dispatch and shorter runs, each alone

The noise of a fleet changes from minute to minute, so one run of 150 s at 10 million flights/s switched between five variants by the clock, every 6 s. The first second of each period is left out.
The build was the first with [early dispatch](early-dispatch.md), with those switches and a trace of every run added. Generators had 4 cores. The first two columns are medians over 25 seconds.

| Variant | p50 | A second's p99.9 | From a run's oldest request to its commit: p50 | p99.9 |
| --- | --- | --- | --- | --- |
| Dispatch after the commit, runs of 30 ms | 98 | 211 | 50 | 138 |
| Early dispatch | 75 | 172 | 51 | 126 |
| And runs of 15 ms | 65 | 147 | 34 | 106 |
| And producers that hedge after 10 ms plus 1.5 times the latency, with a budget of 20% | 64 | 154 | 34 | 103 |
| And the same for copies | 66 | 156 | 35 | 99 |

- Both changes gain, and 99.9% of the early dispatches were used. Waiting for their messages to be sent delayed a proposal by at most 4 ms at the p99.9.
- **Earlier hedges gain nothing,** although producers changed their source seven times as often. The guess that the hedge's threshold makes the tail was wrong. They were not kept.
- The whole run had a p99.9 of 2,058, from two episodes of 16 and 10 s with ordinary acknowledgements and ordinary stages. In both, the checker's machine lost 3 to 4 cores to steal.
  Its subscriber reads on one thread, which needs 0.6 cores at this rate, and it read only 7.3 to 8.4 million results a second. Its races for late results meanwhile added a third to its traffic.
- The sinks' role threads used 0.5 to 0.7 cores. A sink that lost 4 cores to steal fell behind for up to 16 s, and its partner covered for it.

## The user's load with early dispatch: commit b930e2e0

A new fleet, on which sockets had a median of 23 and a p99.9 of 81 in 20 s. One or two sources, and at times a sink, lost 1 to 4 cores to steal. The whole run had a median of 56 and a p99.9 of 2,367.
53,755 events were refused at first, by the source that returned from its pause of 2 s or its partition; none was missing in the end.

| Fault | Source | Sink | Controllers, in turn |
| --- | --- | --- | --- |
| Pause, 100 ms | 406 (114) | 94 (47) | Leader 208 (119); follower 253 (76) |
| Pause, 2 s | refusals; 1,136 (195) | 135 (37) | Leader 301 (129); follower 189 (51) |
| Stutter | 1,225 (119), left from the pause | 277 (77) | Leader 232 (63); follower 367 (82) |
| Kill and restart | 205 (47) | 214 (58) | Leader 311 (116); follower 319 (89) |
| Partition | 1,447 (297) | 184 (40) | 198 (81); 182 (63); 268 (125) |
| 1% loss | 923 (91), left from the partition | 199 (35) | 187 (40); 159 (43); 161 (76) |
| Slow link | 2,726 (227) | 166 (40) | 116 (30); 204 (49); 229 (72) |
| Slow disk | 681 (113) | 151 (30) | 158 (41); 168 (75); 323 (102) |

**The limit of 200 ms is missed,** in 21 of the 36 faults.

- **Steal alone no longer starts an overload.** The time from a commit to its results fell from about 21 to 7 in calm periods, and from 55 to 9 in the noisy ones. Outside the source's faults, the worst latency fell from 2,077 to 367.
- **`commit` is now the longest stage,** 20 to 28 on average. The controllers have 2 cores, of which two of them lost 0.4 to 1 to steal.
- **The source's faults got worse, on this fleet.** The failing source happened to be the only one without steal. During its pause, partition and slow link, one of the other two lost 2.8 to 4 cores, and the third sent up to 316 MB/s, about the limit of its link.
  So the remaining capacity was near the load, or below it. Two mechanisms still made that worse:
  - The weights moved nearly all load to one source: 1.13 against 0.05 million events/s. They compare syncs, commits and stalls, so they do not see a full link, and the failed source's last report stays the reference for 3 s.
  - A throttled source dispatches after its commit. The time to the results then rose to 150, and the output fell to 1.07 million events/s, as it did before early dispatch. Once the third source was back, the cluster delivered 2.2 million.

## Sixteen sources with early dispatch: commit f9aa5163

As above, with generators of 4 cores, and with `source-1` and later the training sink `sink-0` paused for 2 s. On this fleet, sockets had a median of 28 and a p99.9 of 69 at 10 million, and 26 and 106 at 15 million.

| Million events/s | Label share | Seconds | p50 | p99.9 | Worst | Acknowledgements: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.02 | 90 | 64 | **372** | 447 | 35 | 134 |
| 3 | 1.0 | 60 | 58 | 121 | 171 | 33 | 97 |
| 5 | 1.0 | 36 | 80 | **266** | 370 | 47 | 192 |
| 15 | 0.02 | 45 | **3,766** | refusals | | 55 | 6,791 |

The pauses did not stand out in any run. At 10 million, the stages after the commit added up to 9 on average, but the subscriber's I/O thread used 0.88 cores, because this checker's processor was slower than the earlier ones.
At 15 million that thread was saturated, 14.1 million results a second arrived, and the backlog reached its bound of 5 GiB. The sinks' role threads then used 0.6 to 0.9 cores.

### The subscriber's I/O thread

Half of that thread's time decoded responses, mostly by copying each result's stream name out of the dictionary, and a fifth polled every call after every response.
Now the polling thread copies the names, and the responses that arrive together share one poll. On the next fleet the I/O thread used 0.38 cores at 10 million, against 0.6 and 0.88 on the two earlier ones, and the polling thread about as much.
The two changes were not timed apart, and those machines differ. A run of the old client on the same fleet was too disturbed to compare.

### A noisy fleet, and the throttled state

On that next fleet, sockets had a median of 39 and a p99.9 of 236. Six to eight of the 24 sources and sinks lost 2 to 4.5 cores, and so did a controller. Three runs at 10 million all missed:

| Client | Seconds | p50 | p99.9 | What happened |
| --- | --- | --- | --- | --- |
| New | 60 | | | The worst latency of 2 s was 117 to 435 until the training sink's pause at 40 s. The output then fell to about 8 million, and the latency rose to 11 s. The script's timeout ended the run before its report, with no wrong result among 899 million |
| Old | 42 | 132 | 1,673 | It began with a backlog of 2 s, which drained |
| New | 42 | 391 | 9,003 | Throttled from its second second to its 39th |

**Throttling sustains itself.** A stall fills the credit window, and every source then [dispatches after its commit](bugs/latency/early-dispatch-under-overload.md). The slow ones delay the order again: the time from a commit to its results
rose from about 12 to 130, of which `train` was 55 to 85. The credit then admits about the recent rate and no more, so the backlog does not drain, although no thread uses over 0.6 cores.
[The window's reduction to 200 ms](fairness.md#a-window-of-at-most-200-ms) lowered that margin further, from 1.17 to 1.05 times the recent rate by the formula above.

Exempting slow sources from the rule would be another detector beside four windows. The remedy is a limit that counts a run from its close to its results, so that every run can be dispatched early.

## Early dispatch under throttling: commit 205fe471 with the patch

The answer to question 3, with `plan=lookahead`. Half of the sources and sinks lost 1 to 4.6 cores to steal, and sockets had a median of 47 and a p99.9 of 126 at 10 million.

| Million events/s | Label share | Seconds | Faults | p50 | p99.9 | Worst | Acknowledgements: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.02 | 44 | A source and a training sink pause | 69 | 182 | 271 | 35 | 125 |
| 15 | 0.02 | 24 | None | 135 | **370** | 450 | 46 | 202 |
| 3 | 1.0 | 18 | None | 44 | 112 | 195 | 29 | 91 |

- **The throttled state did not occur,** and the backlog of the warm-up drained. The unpatched code did not run on this fleet, so the comparison is with the fleets above.
- **`lookahead` also wins with every event labelled.** A training sink received 108 MB/s, a third of its link, and its chain used 0.25 cores.
- At 15 million, the sinks' role threads used 0.55 to 0.7 cores. Their profile is flat: system calls 25%, sending model versions 12%, applying the log 10%, and the subscriber's feed 9%.
  A sink with a steal of 3.3 cores fell behind for the whole run. Its partner, with a steal of 1.9, then served a quarter of the order alone, and every later result waits for that quarter.
  The mean stages add up to 70, against a median of 135.
- The first fleet for this question gave no figure, and cost 73 core-hours: its generators were started without `--zipf-streams`, so they refused the checker's rows, and the driver waited out its timeouts.
  Sockets had a median of 4.5 s on that fleet.

### The user's load: commit cf6cbf58

The fault matrix with that change on main, and 16 uneven producers. Sockets had a median of 24 and a p99.9 of 68. The whole run of 300 s had a median of 42 and a p99.9 of 250, against 56 and 2,367 on the earlier fleet, and no refusal.

| Fault | Source | Sink | Controllers, in turn |
| --- | --- | --- | --- |
| Pause, 100 ms | 205 (55) | 205 (72) | Leader 174 (86); follower 183 (25) |
| Pause, 2 s | 648 (60) | 120 (40) | Leader 122 (55); follower 152 (25) |
| Stutter | 319 (53) | 145 (35) | Leader 120 (68); follower 82 (34) |
| Kill and restart | 285 (127) | 165 (58) | Leader 174 (96); follower 93 (33) |
| Partition | 165 (35) | 133 (22) | 248 (94); 452 (51); 626 (114) |
| 1% loss | 94 (29) | 91 (33) | 209 (53); 178 (43); 168 (51) |
| Slow link | 174 (59) | 72 (25) | 297 (67); 410 (80); 222 (71) |
| Slow disk | 107 (34) | 105 (23) | 190 (45); 162 (53); 241 (51) |

13 of the 36 faults exceed 200. During the controllers' network and disk faults, two generators lost 0.8 to 1 of their 2 cores to steal, and latency counts from the scheduled send.
The output's gaps stayed short, so those figures may be the generators'. Later fleets have generators of 4 cores.

### The user's load: commit 6e713e64

With the [changes to a source's failover](source-failover.md), and generators of 4 cores. This fleet was noisy: sockets had a p99.9 of 280 before the first matrix, and of 62 before the second.

**Label share 0.02** had a median of 50. The driver started its faults up to 22 s early on some machines, so they overlapped. A follower paused while the killed leader was still starting, which stopped the output for 2.1 s, and that backlog took 12 s to drain.
The source's pauses, stutter and restart had 257, 406, 485 and 1,417, with a worst latency of 178 before them. Meanwhile one generator lost 3 of its 4 cores to steal, and the other two sources sent 230 MB/s each.
The network and disk faults came later, in a calmer period. Those of the sink and the controllers were all within 200, which supports the guess about the generators above. The source's were 437, 196, 295 and 103.

**Label share 1.0 failed:** a median of 234, and up to 38 s. `auto` had just been changed to keep `lookahead`, under which the sources sent 390 bytes per event. Two sources and a sink lost 2 to 4 cores to steal,
the third source's link was full, and the output stayed at 0.6 to 1.6 million events/s for 90 s. With all three sources calm, it reached 2.8 million. So [few sources use `handoff` again](training-pair.md).

## The release's code

### Sixteen sources on a fleet that became noisy: commit acde36b6

Sockets had a median of 32 and a p99.9 of 97 before these runs, and 264 and 1,273 after them. Each run offered 10 million flights/s, with a source's and a training sink's pause.

| Code | Cluster | Seconds | Delivered, million/s | p50 | p99.9 |
| --- | --- | --- | --- | --- | --- |
| acde36b6 | New; its warm-up left a backlog of 13 s | 60 | 9.7 | 411 | **30,851** |
| acde36b6 | The same, warm | 32 | 9.9 | 174 | **4,448** |
| 205fe471 with the patch, which had 182 on the earlier fleet | New | 30 | 7.2 | 14,688 | refusals |

The last row was run to look for a regression since the patch, and shows none, although the noise also grew meanwhile. In the second row, the worst latency of 2 s was 277 to 518 until the training sink paused.

**The limit was a pair whose two sinks both lost 3 to 4 cores to steal.** Such a machine ran only 2 cores' worth of work, so a runnable thread waited about two thirds of the time, and a role thread that needs 0.5 cores was saturated.
The other training sink had a steal of 1.2 to 2.3. The time from a commit to its results rose to 70 to 110, and the credit admitted about the load, so a backlog drained at 1 million events/s at best.
99% of the early dispatches were used, so this is not the earlier throttled state. Throttled producers also stayed on the noisy sources, where requests waited 500 to 1,400, against 50 at the calm ones.

Two changes would help, and neither was built. A sink's role thread would have to cost less for the runs of other pairs, so that avoiding a slow pair relieves it. And throttled producers would have to move to sources with a shorter queue.

A fourth run, with every event labelled, did not start: no sink answered within 30 s. The driver had wiped and restarted the machines at different times under one cluster id, which probably mixed old and new nodes. Their logs were not kept.

### Sixteen sources on a second noisy fleet: commit fbb6726d

Sockets had a median of 38 and a p99.9 of 279 at 10 million flights/s. `sink-0`, a training sink, lost 4.3 cores to steal and fell behind, so its partner trained alone. Each run had a source's and that sink's pause.

| Data | Million events/s | Label share | Seconds | p50 | p99.9 | Worst | Acknowledgements: p50 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Flights | 3 | 1.0 | 30 | 84 | **354** | 492 | 39 | 263 |
| Flights | 10 | 0.02 | 44 | 384 | **7,918** | 8,114 | 105 | 7,635 |
| Flights, with TLS, on a new cluster | 3 | 1.0 | 26 | 66 | 175 | 292 | 37 | 134 |
| `gaussian`, on a new cluster | 1.2 | 0.02 | 26 | 46 | 143 | 247 | 35 | 137 |

TLS is not faster: the noise changed between the runs. At 10 million, all three controllers lost 1.2 to 2.7 of their 4 cores, so a commit took 46 instead of 13. The time from a commit to its results was about 110, and the output fell to 9 million.
It rose to 13 million once that noise ended, and the backlog drained. So the release's code has not met 200 at 10 million on either of its fleets; only the earlier commit with the patch did, on a third. 15 million and `freight` rows were not run on it.

### The user's load: commit fbb6726d

One fleet ran both matrices, first at label share 1.0. Sockets had a p99.9 of 69 before the first and 45 before the second, but sources, sinks and the checker each lost 0.1 to 1.9 cores to steal on average.
`auto` chose `handoff` for 99% of the updates at label share 1.0, and the overload under `lookahead` did not recur. A controller's process faults hit the leader first, and then a follower.

| Fault | Share 1.0: source | Sink | Controllers, in turn | Share 0.02: source | Sink | Controllers, in turn |
| --- | --- | --- | --- | --- | --- | --- |
| Pause, 100 ms | 186 | 172 | 256; 199 | 183 | 212 | 105; 124 |
| Pause, 2 s | 213 | 180 | 271; 159 | 235 | 229 | 107; 142 |
| Stutter | 174 | 202 | 161; 188 | 906 | 144 | 134; 169 |
| Kill and restart | 201 | 194 | 236; 144 | 657 | 127 | 182; 215 |
| Partition | 189 | 145 | 183; 180; 442 | 209 | 137 | 185; 214; 365 |
| 1% loss | 117 | 119 | 206; 256; 129 | 263 | 279 | 242; 220; 180 |
| Slow link | 232 | 82 | 177; 178; 203 | 1,142 | 332 | 175; 160; 168 |
| Slow disk | 125 | 116 | 280; 174; 257 | 257 | 221 | 246; 305; 540 |

**The limit is missed in 13 of 36 faults at label share 1.0, and in 20 at 0.02.** The whole runs had medians of 55 and 52, a p99.9 of 225 and 639, and no refusal.
In the source's worst two faults, its producers had left it, and the other two sources sent 180 to 260 MB/s while they lost up to 2.5 cores, which is near the capacity of their tunnelled links.
Those two faults had 319 and 174 at commit cf6cbf58, whose weights did not see the link, on a calmer fleet. Whether the new weights made them worse was not isolated.

## 100 million events/s

[The earlier estimate](scale.md#100-million-eventss-on-25-gbe-on-paper) still holds for links, disks and processors: nodes now exchange 216 bytes per flight instead of 220. The single threads, from the runs at 10 and 15 million:

| Thread | Cores at 10 million | Limit, million events/s | Divides by |
| --- | --- | --- | --- |
| A sink's role thread | 0.43 to 0.6 | About 17 | Only in part: every sink walks every micro-batch |
| One Java subscriber's I/O thread | 0.38 | About 25 | Shards |
| The leading controller's role thread | 0.33, and no more at 15 million | Not reached. Its cost follows the runs, and not the events | |
| The update chain at label share 0.02 | 0.13 | About 75 | Nothing |

So 100 million needs sinks that handle another pair's run as one item, or micro-batches of about 3,000 events, and at least four shards.
