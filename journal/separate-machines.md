# The event path of 0.5.0 on separate machines

## Questions

One machine has no links to fill, and its stalls are emulated. Two questions need separate machines:

1. Does the user's load, 1.5 million `freight` events/s with 3 sources, stay within 200 ms through each fault of the
   [fault matrix](fault-matrix.md), now that messages are cheaper and producers leave slow sources? Partitions, packet loss, slow links and slow disks of a
   real process cannot be run on one machine. The smallest fleet has 3 sources, 2 sinks, 3 controllers, 10 machines of processors, 8 generators and a checker: 90 cores.
2. What limits 16 sources and 8 sinks at 10 million flights/s, and at 3 million with every event labelled? One machine saturates at 8.9 million, and cannot hold 24 busy sources and sinks.
   [0.4.0](scale.md) waited for the slowest holder, and its sinks' role threads were near their limit. The answer is needed twice: before dispatch moves ahead of the commit, to find the other limits, and after it.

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

## 100 million events/s

[The earlier estimate](scale.md#100-million-eventss-on-25-gbe-on-paper) still holds for links, disks and processors: nodes now exchange 216 bytes per flight instead of 220. The single threads, from the runs at 10 and 15 million:

| Thread | Cores at 10 million | Limit, million events/s | Divides by |
| --- | --- | --- | --- |
| A sink's role thread | 0.43 to 0.6 | About 17 | Only in part: every sink walks every micro-batch |
| One Java subscriber's I/O thread | 0.38 | About 25 | Shards |
| The leading controller's role thread | 0.33, and no more at 15 million | Not reached. Its cost follows the runs, and not the events | |
| The update chain at label share 0.02 | 0.13 | About 75 | Nothing |

So 100 million needs sinks that handle another pair's run as one item, or micro-batches of about 3,000 events, and at least four shards.
