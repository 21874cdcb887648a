# The fault matrix on separate machines

> Superseded, wholly or in part, by [separate-machines.md](separate-machines.md).

## Problem

No result may be later than 200 ms when one source, sink or controller fails or slows at 1.5 million `freight` events/s. If the run without
a fault exceeds 150 ms, its worst latency plus 50 ms is the limit. The simulation and one machine cannot show what real links add.

**The limit is missed for sources and for the leading controller.** With three sources, every fault of a sink stayed within it at both label shares,
and so did every fault of another controller but one. With two sources, a short stall started an overload of a minute or more, until commit f72ce86. Since then
sinks and other controllers pass with two sources too, but one source alone cannot carry the load on these links. No result was wrong in any run.

## Method

AMD EPYC virtual machines on shared hosts, as they came, with 4 GiB per core, ext4 and BBR. Traffic is tunnelled through the machines' own cores, and a round trip takes 1.3 to 3 ms.
Each source, each sink and the checker has 8 cores, and each controller 2. Ten machines of 2 cores run 4 processors each, one of every group (8+2).
Pass 1 had 4 generators on machines of their own, and the others 8. No TLS; default settings, except `backlog.max_bytes=5GiB`; ahead-of-time caches.

```sh
ecstream bench --config cluster.yaml --rate 1500000 --label-share 0.02 --duration 305 --warm-up 25 --seed 1 \
  --producers 8 --generators 8 --listen HOST:7700 --timeline timeline.csv --json    # the checker
ecstream bench --config cluster.yaml --checker HOST:7700                            # each generator
```

A pass is one run on a new cluster: about 30 s without a fault, then 36 faults, 4 to 20 s apart, on the controllers, `sink-1` and `source-0` in turn. Every pass is listed.

| Fault | Definition |
| --- | --- |
| Kill and restart | SIGKILL, and a start 2 s later |
| Pause; stutter | SIGSTOP and SIGCONT; 40 times 50 ms in every 100 |
| Partition | From all other machines, both ways, for 3 s |
| 1% loss | Of the packets that the machine sends, for 4 s. Packets have up to 60,000 bytes |
| Slow link | Each way, for 3 or 4 s: 150 Mbit/s for one of two sources (160 in pass 1), 100 for one of three, 40 for a sink (50), 1 for a controller. That is a tenth of the need or less, except for a following controller, which needs about 4 |
| Slow disk | 20 operations a second, for 3 or 4 s; a sync then takes 400 to 500 ms |

Network and disk faults hit each controller in turn, and count by whether it led at that moment, so some cells have two figures.
A cell has the worst latency from the fault until the next one, the node's return included, and in parentheses the longest output gap, in ms.
**Bold** exceeds the limit. _Italic_ exceeds it too, but the limit was already exceeded in the second before the fault, so the figure may not be this fault's.
The period without a fault is short and comes first; the noise of these machines varies from minute to minute.

## Three sources

### Pass 3: label share 0.02, commit 8249bd5

Without a fault: 226 (52), so the limit is 276. 486 million results, none refused.

| Fault | Source | Sink | Leading controller | Other controller |
| --- | --- | --- | --- | --- |
| Kill and restart | **351** (96) | 176 (68) | **402** (122) | 185 (62) |
| Pause, 100 ms | 208 (90) | 215 (31) | **464** (133) | 156 (57) |
| Pause, 2 s | 250 (91) | 120 (38) | **730** (296) | 154 (55) |
| Stutter | 231 (64) | 221 (38) | 228 (62) | 191 (38) |
| Partition | **388** (172) | 157 (42) | **283** (145); **645** (343) | 159 (33) |
| 1% loss | 134 (35) | 123 (34) | 274 (33) | 238 (32); **305** (28) |
| Slow link | **314** (90) | 234 (41) | 240 (60); **1,363** (702) | 127 (36) |
| Slow disk | 187 (50) | 156 (35) | **284** (96) | 102 (26); 144 (44) |

### Pass 4: label share 1.0, commit f72ce86

Without a fault: 161 (37), so the limit is 211. 486 million results, none refused.

| Fault | Source | Sink | Leading controller | Other controller |
| --- | --- | --- | --- | --- |
| Kill and restart | **312** (63) | 153 (44) | **296** (155) | 135 (33) |
| Pause, 100 ms | 210 (92) | 101 (23) | **264** (122) | 134 (49) |
| Pause, 2 s | **346** (71) | 122 (29) | **399** (236) | 140 (49) |
| Stutter | **274** (71) | 147 (32) | 182 (54) | 178 (47) |
| Partition | _350_ (97) | 114 (28) | **508** (275) | 131 (52); 97 (42) |
| 1% loss | 160 (39) | 114 (25) | 147 (41) | 200 (48); 162 (61) |
| Slow link | **301** (64) | 117 (34) | **857** (341); **449** (245) | 130 (38) |
| Slow disk | **262** (69) | 90 (30) | **359** (206); **451** (218) | 164 (42) |

### What the misses show

- **A new leader takes 120 to 340 ms**, against about 100 on one machine. The logs show the election starting 70 to 250 ms after the fault. A leader with a slow
  disk resigned within 40 ms, but its successor led only after 170 to 210.
- **A leader's slow link is the worst case.** In pass 3 one follower gave up the leader after 0.5 s and returned to it. The other started an election only after 1.0 s,
  when its connection had timed out.
- **The latency is two to three times the gap.** While commits stall, producers hedge to the other sources, although all are equally stalled: a source's input rose from
  80 to 140 to 158 MB/s. Second copies are then hedged too, and the burst takes up to 3 s to drain.
- **A source's faults have gaps of only 50 to 100 ms** (172 once), yet latencies of 260 to 390. The cause was not isolated. The two that remain are near their links' capacity, as below.
- The 305 ms of a follower's packet loss came in the second after the fault, and not in the other three runs of that case with three sources. Its cause is unknown.

## Two sources

### The links

Plain TCP for 3 s, in MB/s, with no other load:

| Path | Carries | Needed by two sources | By a lone survivor |
| --- | --- | --- | --- |
| One connection between the sources, each way | 66 and 68 | 62 | |
| From `source-1` to each sink | 57 and 71 | | 125 together, for its copies |
| From `source-0` to each sink | 134 and 233 | | |
| From `source-1` to 12 machines at once | 465 | 192 | 384 |
| Meanwhile into it, from 4 machines | 184 | 125 | 125 |

[Copies use four connections](connections.md), which the next sentence overlooked.
So the second copies fill 92% of their connection, and the survivor `source-1` would need 98% of its two connections to the sinks. With `source-0` killed
in pass 1 it committed 1.09 to 1.34 million events/s, and sent 283 to 351 MB/s. **One source cannot carry the load here.**

### The overload that persisted

Without a backlog a source stores a run in 15 ms, and the worst latency of 2 s is 80 to 180 ms. Before f72ce86, after one stall, injected or not, the producers would gather on one source.
It commits 1.0 to 1.3 million events/s, with 400 ms in `queue` and 160 to 270 ms in `store`, while the other commits 0.2 million. The sum is below the offered rate,
although 0.75 million each is sustainable. After some seconds the producers all move to the other source.

| Commit | Change | Outcome |
| --- | --- | --- |
| 44dec60 | | A first run of 15 s without a fault: median 155 ms, worst 491. In pass 1, overloads of 8 and 70 s |
| 8249bd5 | Copies spread sooner, and producers leave an overloaded source | Pass 2 was overloaded from its first fault on, with two short recoveries |
| f72ce86 | Copies are ordered by their queues, and an overloaded producer returns to its own source | Cured in pass 5: the sources stayed at 0.75 million each, and most backlogs drained within 2 s of the fault's end |

During a backlog, two faults of `source-0` stopped the whole output for 750 to 1,750 ms in passes 1 and 2:

- **Slow disk.** It committed for 2.5 s on two remote copies, then stopped. The healthy source also committed almost nothing in that second, probably
  because its requests waited for predecessors that were queued in the slow one.
- **Slow link.** The healthy source kept sending 8 to 10 copies a second to the slow one, which took 0.9 to 2.2 s, and hedged only 1 to 4 a second.

### Pass 1: label share 0.02, commit 44dec60

Without a fault: 1,001 (161) in 9 s, which makes the limit, 1,051, meaningless. From the sink's slow disk on, one generator's machine had steal and sent only 20 to 24 of its 31 MB/s, so the
latencies are that generator's backlog; later passes have twice the generators for that reason. 620 million results; 6.3 million events got none, and count as refused.

| Fault | Source | Sink | Leading controller | Other controller |
| --- | --- | --- | --- | --- |
| Kill and restart | _34,865_ (257) | _14,615_ (57) | 264 (144) | 189 (45) |
| Pause, 100 ms | _15,000_ (47) | 354 (76) | 400 (114) | 190 (38) |
| Pause, 2 s | _23,249_ (139) | 413 (59) | 379 (108) | 325 (38) |
| Stutter | _22,282_ (99) | 134 (52) | 236 (60) | 234 (30) |
| Partition | _30,015_ (167) | _8,757_ (27) | 223 (85); 548 (253); 379 (108) | not run |
| 1% loss | _19,513_ (48) | 194 (48) | **1,104** (136) | 125 (33); 358 (57) |
| Slow link | _29,475_ (813) | _6,943_ (38) | _1,993_ (230); **1,296** (361) | **1,603** (192) |
| Slow disk | _25,510_ (753) | **2,841** (46) | **2,096** (230); _2,900_ (235) | _3,189_ (181) |

### Pass 2: label share 1.0, commit 8249bd5

Without a fault: 270 (45), so the limit is 320. 501 million results; 6.4 million events were refused at first, and none is missing.

| Fault | Source | Sink | Leading controller | Other controller |
| --- | --- | --- | --- | --- |
| Kill and restart | _19,431_ (663) | _3,930_ (320) | **2,079** (200) | _2,781_ (105) |
| Pause, 100 ms | _6,853_ (181) | _3,783_ (162) | _2,004_ (115) | _2,662_ (114) |
| Pause, 2 s | _10,125_ (280) | _3,946_ (189) | **604** (302) | _1,225_ (112) |
| Stutter | _7,758_ (280) | _743_ (66) | **1,107** (205) | 207 (37) |
| Partition | _19,874_ (361) | _2,159_ (174) | _2,507_ (191); _5,067_ (120) | _4,706_ (227) |
| 1% loss | _5,767_ (130) | **327** (100) | _4,923_ (166) | _5,591_ (221); _4,649_ (207) |
| Slow link | _18,235_ (1,747) | **2,306** (241) | _5,976_ (136); _4,370_ (154) | _6,005_ (118) |
| Slow disk | _14,123_ (1,051) | **551** (129) | _4,334_ (158); _5,591_ (166) | _4,231_ (166) |

### Pass 5: label share 0.02, commit f72ce86

Without a fault: 207 (49), so the limit is 257. 501 million results, none refused. No slow link hit a follower. Label share 1.0 was not repeated with two sources on this commit.

| Fault | Source | Sink | Leading controller | Other controller |
| --- | --- | --- | --- | --- |
| Kill and restart | **1,307** (213) | 156 (46) | 243 (117) | 164 (64) |
| Pause, 100 ms | 233 (54) | 151 (33) | 232 (91) | 132 (36) |
| Pause, 2 s | **1,221** (183) | 128 (30) | **510** (334) | 133 (38) |
| Stutter | **498** (95) | 170 (57) | **469** (259) | 133 (44) |
| Partition | _1,066_ (128) | 204 (75) | 208 (98); **370** (214) | 134 (35) |
| 1% loss | 148 (40) | 155 (36) | 113 (41) | 117 (31); 130 (37) |
| Slow link | **2,705** (493) | 207 (67) | **442** (192); **273** (90); **1,116** (748) | not run |
| Slow disk | 223 (46) | 147 (43) | **330** (157); **319** (147) | 118 (37) |

While `source-0` is away, the latency grows by 200 to 300 ms a second, which is the survivor's missing capacity. Its slow link costs more than its absence.
Three of the sink's gaps exceed 50 ms, by up to 25; they are at most 26 ms above the gap without a fault.

## Processors, power loss and chaos

**30 kills and restarts**, on commit 8249bd5 with three sources at label share 0.02. Every 7 s, two machines killed their processors, which are 2 of every group, and started them
1.5 s later. Their counters show that those of the busy groups were working. Four JVMs on 2 cores took 6.5 to 10 s to answer again, so a kill mostly came
before the previous 8 processors were back: the run is harsher than the promise, and does not decide it.

| Phase | Gap, ms | Above 50 ms | Worst latency, ms |
| --- | --- | --- | --- |
| 24 s without a fault | 36 | | 183 |
| The 1.5 s after each kill | 23 to 62 | 5 of 30 | 209 |
| The 5.5 s after each restart | 29 to 55 | 2 of 30 | 233 |

**Power loss** ended that run. The sources, controllers, sinks and processors lost their unsynced writes, role by role within 4 s, while the clients kept running.
Output paused for 11.8 s. Each of the 392,250,000 events had exactly one result, and it was right.

**`ecstream chaos --seed 1 --duration 1800`**, on commit 44dec60 and 8 cores, **failed once**: output paused for 58 ms in one of 7 `kill_processors`. It broke no other promise
in 159 faults and 86 million results. The longest pauses were 29 ms without a fault, 41 for paused processors, 66 for a sink, 187 for the leader and 202 for a source.

## One machine

Commit 6985bc0d on 32 idle cores, with 40 processors and two sources. Each run has a new cluster, and takes the faults column by column, at least 2 s apart.
Partitions, packet loss, slow links and slow disks were not run.

```sh
experiments/one-machine/fault-matrix.sh DIRECTORY '--rate 1500000 --label-share 0.02'
```

| Million events/s, label share | Fault | Leading controller | Other controller | Sink | Source |
| --- | --- | --- | --- | --- | --- |
| 1.5, 0.02 | Pause, 100 ms | 87 (38) | 40 (16) | 53 (30) | 135 (49) |
| | Pause, 2 s | 66 (44) | 54 (23) | 121 (102) | 91 (46) |
| | Stutter | 82 (39) | 49 (17) | 46 (19) | 99 (77) |
| | Kill and restart | 101 (28) | 56 (23) | 73 (32) | 102 (47), then 118 (44) |
| 1.5, 1.0 | Pause, 100 ms | 71 (41) | 31 (15) | 49 (36) | 92 (41) |
| | Pause, 2 s | 48 (32) | 47 (19) | 35 (17) | 87 (46) |
| | Stutter | 59 (37) | 33 (16) | 190 (159) | 74 (54) |
| | Kill and restart | 56 (34) | 33 (16) | 45 (21) | 82 (37), then 133 (57) |
| 3, 0.02 | Pause, 100 ms | 61 (40) | 38 (14) | 44 (16) | 94 (52) |
| | Pause, 2 s | 69 (37) | 39 (16) | 43 (16) | 99 (47) |
| | Stutter | 63 (39) | 39 (14) | 98 (75) | 78 (55) |
| | Kill and restart | 65 (31) | 49 (25) | 90 (49) | 100 (62), then 138 (63) |

The 5 to 8 s before the first fault had 49 (20), 39 (23) and 42 (16), and the steal was 0.14, 0.01 and 0.05. Of 802 million results none was wrong, refused or missing.

- **All 48 faults stayed within 200 ms.**
- **Each run has one sink fault with a gap of 75 to 159 ms**, in a stutter or the pause of 2 s. The sink's other gaps are at most 49 ms. The cause is not measured. One candidate is the subscriber's `FetchPolicy`: after an earlier race it backs off, and then waits 15 ms plus twice the longest recent wait, which that sink's earlier pauses have raised.
- The figure after "then" is that of the last 30 s or so, which begin about 3 s after the restarted source serves. It exceeds that of the kill in every run,
  so the source's return probably costs more than its loss. No timeline was kept to confirm that.

**30 kills and restarts** of 2 random processors in each of two groups, on the same commit and machine, in one run:

```sh
ecstream bench --processors 20 --rate 1500000 --warm-up 20 --duration 160 --fault kill --fault-at 10 --rejoin-at 11 --fault-period 5
```

| Phase | Gap, ms | Above 50 ms | Worst latency, ms |
| --- | --- | --- | --- |
| 10 s without a fault | 15 | | 36 |
| The 1 s after each kill | 10 to 21 | 0 of 30 | 38 |
| The 4 s after each restart | 13 to 28 | 0 of 30 | 59 |

Each kill came after the previous restart had ended; the last restart took 0.8 s. This load needs both groups, but the killed processors' own counters were not read.
None of the 262 million results was wrong, refused or missing.

### Earlier runs

Commit 945f0de6 with the change of 156ede7f, 40 processors and label share 0.02. `bench --fault-node` ran for 5 s each on one cluster, with the fault at 1 s and the rejoin at 3 s, so most
restarts ended after the measurement. Steal was below 0.5, and no result was refused or wrong. Without a fault, 3 million events/s had 45 (17).

| Million events/s | Fault | Leading controller | Other controller | Sink | Source |
| --- | --- | --- | --- | --- | --- |
| 1.5 | Pause | 61 (43) | 39 (18) | 50 (30) | 90 (37) |
| 1.5 | Kill | 63 (40) | 42 (20) | 52 (26) | 75 (24) |
| 3 | Pause | 68 (37) | 48 (17) | 61 (26) | 106 (48) |
| 3 | Kill | 61 (33) | 53 (18) | 83 (38) | 126 (36) |

Commit a080426 on 32 idle cores, with 40 processors, two sources and 1.5 million events/s at label share 1.0. `bench --fault-node` with `--fault pause` and `--fault kill`,
21 s each and in the order of the table, on one cluster. The worst latency without a fault was 27 ms. The other faults of the matrix were not run.

| Node | Paused | Killed and restarted |
| --- | --- | --- |
| Source | 89 (34) | 70 (43) |
| Sink | 32 (19) | 32 (20) |
| Leading controller | **307** (251) | **347** (305) |

On a second cluster, three pauses of the leader gave 176 (145), 125 (112) and 131 (121). The logs of the slower two were not kept, so their cause is unknown.
Release 0.3.0 had 153 for a pause and 176 for a kill, in one run each with 400 processors, so the leader's failover may have regressed at that commit.

## After the changes for a source's faults

Commit 7418c3b5, on [the fleet of the scale runs](scale.md), with three sources, label share 0.02, 40 processors on 40 machines and no ahead-of-time caches. [connections.md](connections.md) describes the changes.
Without a fault: 155 (31) in 14 s, so the limit is 205. 212 million results, none wrong or missing; 3.9 million events were refused at first.

| Fault of `source-0`, in order | Worst latency (gap) |
| --- | --- |
| Pause, 100 ms | 199 (107) |
| Pause, 2 s | 200 (78) |
| Stutter | **230** (70), in its first second, and at most 138 afterwards |
| Slow link | **295** (112) |
| Partition | **246** (164) |
| Slow disk | **1,904** (243) |
| 1% loss | _2,249_ (298) |
| Kill and restart | _5,546_ (298) |

**The limit is still missed.** Apart from the last three, the misses are the first second of a fault, and once the link's fourth. From the slow disk on, `source-1` lost 1.3 to 1.7 cores to steal, and its `store` took 190 to 440 ms.
The backlog then hardly drained: output was 1.3 to 1.7 million events/s, with `schedule` at 240 to 1,300 ms and no role thread above 0.4 cores. So the sinks' window was the limit, as in [the overloads at scale](scale.md#open).
The change for a restarted source could not be judged.

**Power loss** of the sources, controllers, sinks and processors ended that run. Output paused for 12.7 s, and each of the 212,250,000 events had exactly one result, which was right.

**`ecstream chaos --seed 1 --duration 1260`**, on a build shortly before d928aee6 and a virtual machine of 8 cores without the caches, **failed P5 twice**: output paused for 68 ms in one of 3 `pause_processors`, and for 54 in one of 3 `kill_processors`.
It broke no other promise in 79 faults and 54 million results. The 30 kills and restarts were repeated only [on one machine](#one-machine).

## Other findings

- An installation that was copied to another machine ignored its caches, because their directory's name depended on the order of a listing. Commit 8249bd5 sorts it.
- On 44dec60, both sinks logged a stack trace for a negative stage time. It did not appear on f72ce86.
- Under load, a restarted source opened its ports after 4 s, and a restarted sink after 9 s.
- `bench --generators` worked between machines without a change; its clock error was at most 3.7 ms.
