# 400 processors on 400 machines

> Superseded, wholly or in part, by [scale.md](scale.md).

## Problem

The goal across machines is 1.5 million events/s and 3,000 updates/s with a p99.9 of 200 ms, at label
shares 0.02 and 1.0, under faults. Earlier runs on 28 VMs had shown two sources saturating near
570,000 events/s, so the question was how many sources it takes, and what breaks next.

**The goal was missed.** 40 processors and 6 sources delivered 1.5 million events/s at a p99.9 of 327
and 375 ms. On 400 machines the best run within 200 ms was 800,000 events/s, and label share 1.0
reached 250,000. No run had a wrong result.

A [second campaign](#second-campaign), after fixes, delivered 1,000,000 events/s on 400 machines at a
p99.9 of 206 and 297 ms, and 800,000 at 74 and 82 ms. It found the limit: in the large fleet, a VM
receives only about 140 MB/s. The sections before it describe the first campaign.

## Method

Commit b6794a3, 8+2, 40 features, default settings, no TLS. AMD EPYC virtual machines on shared
hosts, with 4 GiB per core and ext4 (1.2 to 3.9 GB/s of direct synced writes). Sources, sinks and the
load generator had 8 cores, and controllers 2. Traffic passes through a tunnel process on each VM,
which was never seen to use more than one core. Round trips took 1 to 2.6 ms.

Every row is one run of `ecstream bench --config`, measured for 5 to 15 s unless stated. "Delivered"
counts the results that arrived in the measured period. Most rows had a warm-up of only 2 to 6 s in
the generator's fresh JVM, on a warm cluster. "Steal" is CPU time that the host withheld, in cores.
TCP used CUBIC without slow start after idle, except where a row says BBR.

## The network alone

Plain TCP sockets, in MB/s, on the 8-core VMs:

| Test | VMs | Range | Median |
| --- | --- | --- | --- |
| Send to 10 peers | 12 | 428 to 954 | 686 |
| Receive from 10 peers | 12 | 280 to 484 | 402 |
| Both at once: send | 12 | 210 to 568 | 359 |
| Both at once: receive | 12 | 228 to 446 | 329 |
| One connection, fast pairs | 5 receivers | 157 to 322 | |
| One connection, slow pairs | 3 receivers | 56 to 107 | |
| Four connections, fast and slow pairs | | 217 to 483, and 67 to 173 | |
| Send to 400 peers; receive from 400 (a slow VM) | 1 each | 740; 185 | |

A slow receiver was slow from all three senders tried; 9 of 21 8-core VMs were of that kind. Later
runs left them out, so the figures below are from **selected** machines. The second campaign showed
that the speed belongs to the pair, not to the receiver.

## 40 processors, two per 2-core VM

| Sources | Label share | Offered | Delivered | Updates/s | p50 ms | p99.9 ms | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 0.02 | 400,000 | 400,000 | 1,127 | 30 | 150 | |
| 2 | 0.02 | 500,000 | 500,000 | 1,358 | 31 | 75 | |
| 2 | 0.02 | 650,000 | 629,000 | 1,766 | 177 | 1,041 | |
| 2 | 0.02 | 900,000 | 694,000 | 1,550 | 2,255 | 5,001 | |
| 2 | 1.0 | 350,000 | 322,000 | 991 | 55 | 1,208 | 15% hedged |
| 2 | 0.02 | 500,000 | 503,000 | 1,332 | 184 | 611 | other VMs, one of them slow |
| 2 | 0.02 | 600,000 | 617,000 | 1,386 | 301 | 1,518 | the same; 19% hedged |
| 2 | 0.02 | 800,000 | 772,000 | 1,708 | 574 | 1,591 | the same; 20% hedged |
| 2 | 1.0 | 400,000 | 324,000 | 874 | 2,105 | 3,498 | the same; 43% hedged |
| 4 | 0.02 | 800,000 | 800,000 | 2,047 | 33 | 86 | |
| 4 | 0.02 | 1,000,000 | 1,000,000 | 3,574 | 37 | 222 | |
| 4 | 0.02 | 1,200,000 | 1,191,000 | 3,568 | 67 | 459 | |
| 4 | 0.02 | 1,500,000 | 1,382,000 | 3,239 | 433 | 1,445 | |
| 6 | 0.02 | 1,000,000 | 1,008,000 | 3,000 | 54 | 134 | |
| 6 | 0.02 | 1,250,000 | 1,250,000 | 3,086 | 50 | 241 | |
| 6 | 0.02 | 1,500,000 | 1,501,000 | 5,281 | 68 | 375 | |
| 6 | 0.02 | 1,500,000 | 1,501,000 | 4,065 | 69 | 327 | 12 producers |
| 6 | 1.0 | 800,000 | 750,000 | 2,514 | 895 | 1,440 | 11% hedged |
| 8 | 0.02 | 1,200,000 | 1,202,000 | 3,668 | 39 | 90 | |
| 8 | 0.02 | 1,500,000 | 1,474,000 | 3,322 | 46 | 3,191 | steal 0.9 on one source |

Before the selection, with 8 sources of which 3 were slow receivers. The rate here counts only the
measured events that were delivered in time, which is lower under overload:

| TCP | Label share | Offered | Rate | p50 ms | p99.9 ms |
| --- | --- | --- | --- | --- | --- |
| BBR | 0.02 | 600,000 | 598,000 | 32 | 164 |
| BBR; CUBIC | 0.02 | 1,000,000 | 997,000; 997,000 | 40; 47 | 207; 211 |
| BBR; CUBIC | 0.02 | 1,250,000 | 1,245,000; 1,246,000 | 62; 58 | 1,075; 262 |
| BBR; CUBIC | 0.02 | 1,500,000 | 1,273,000; 1,287,000 | 112; 163 | 2,671; 2,486 |
| BBR | 1.0 | 600,000 | 598,000 | 51 | 174 |
| CUBIC | 1.0 | 800,000 | 797,000 | 63 | 411 |
| BBR | 1.0 | 900,000 | 839,000 | 90 | 1,206 |

The limit moved with the number of sources. No source or sink JVM used more than 1.5 cores.

| Case | Bottleneck | Measured |
| --- | --- | --- |
| 2 sources | the sources' links | at 629,000/s one sent 272 and received 210 MB/s: 78% of its own two-way limit |
| 4 sources | the sources' links | at 1,382,000/s: 59, 80, 80 and 93% of each VM's two-way limit |
| 8 unselected sources | three slow pairs | each needs 65 MB/s from the generator and carries 58 to 67; exactly those three sources fell behind |
| 6 or 8 selected sources | the tail, which is in the acknowledgements | the generator's tunnel at 0.74 to 0.88 cores, and steal on single sources |
| Label share 1.0 | the driving sink's input | 325 MB/s, 71% of its receive limit; 1.5 million/s needs 590, more than any VM received |

## 400 processors on 400 1-core VMs

The sources and sinks came from the same dozen VMs. Their steal rose from at most 1.2 cores to as
much as 4, and moved between VMs within minutes. The sets were tried in this order. From set C
on, the generator's copy of `cluster.yaml` listed one group only, because reading the metrics of 400
machines in turn took up to 17 s before and after each run.

| Set | Sources | Label share | Offered | Delivered | Updates/s | p50 ms | p99.9 ms | Hedged |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 8 | 0.02 | 1,000,000 | 732,000 | 1,107 | 5,476 | refusals | 39% |
| A | 8 | 0.02 | 1,500,000 | 839,000 | 1,669 | 8,024 | refusals | 51% |
| A | 8 | 0.02 | 500,000 | 470,000 | 2,770 | 116 | 3,480 | 27% |
| B | 6 | 0.02 | 600,000 | 586,000 | 2,306 | 399 | 1,491 | 40% |
| B | 6 | 0.02 | 1,000,000 | 1,044,000 | 2,990 | 2,832 | 6,619 | 36% |
| C | 6 | 0.02 | 600,000 | 598,000 | 2,567 | 43 | 129 | 0.1% |
| C | 6 | 0.02 | 1,000,000 | 826,000 | 2,464 | 76 | 3,748 | 25% |
| C | 6 | 0.02 | 1,250,000 | 694,000 | 1,858 | 8,131 | 13,197 | 45% |
| C | 6 | 0.02 | 1,500,000 | 776,000 | 1,701 | 8,536 | 16,114 | 49% |
| C, faults, 139 s | 6 | 0.02 | 700,000 | 581,000 | 2,164 | 485 | 29,327 | 72% |
| C, faults, 41 s | 6 | 1.0 | 450,000 | 250,000 | 1,325 | 18,498 | 33,849 | 37% |
| C, long timeouts | 6 | 0.02 | 700,000 | 163,000 | 1,619 | 5,571 | 7,385 | 0 |
| C, long timeouts | 6 | 0.02 | 1,000,000 | 258,000 | 1,421 | 14,639 | 17,564 | 0.1% |
| D, faults, 101 s | 4 | 0.02 | 400,000 | 400,000 | 1,741 | 33 | 63 | 0 |
| D | 4 | 0.02 | 800,000 | 803,000 | 2,039 | 43 | 150 | 0 |
| D, only 40 in use | 4 | 0.02 | 800,000 | 800,000 | 2,105 | 34 | 65 | 0 |
| D, just after growing to 400 again | 4 | 1.0 | 400,000 | 193,000 | 676 | 6,742 | 9,880 | 34% |
| D | 4 | 0.02 | 1,100,000 | 839,000 | 1,877 | 2,001 | 3,496 | 0 |
| D, faults, 32 s | 4 | 0.02 | 600,000 | 601,000 | 1,771 | 45 | 3,174 | 0.8% |
| D | 2 | 0.02 | 350,000 | 349,000 | 1,012 | 34 | 171 | 0.2% |
| D | 2 | 0.02 | 500,000 | 426,000 | 1,094 | 1,042 | 3,506 | 0 |
| D | 2 | 1.0 | 250,000 | 250,000 | 917 | 36 | 73 | 0 |
| D | 2 | 0.02 | 700,000 | 435,000 | 988 | 2,744 | 6,590 | 0 |

- **A** had a source with 3 to 4 cores of steal, and the same sinks as B.
- **B** left that source out. Acknowledgements were then at 303 ms, but the link between the sinks
  went silent for 500 ms again and again. The standby took over 85 times in a minute, and both drove.
- **C** had other sinks. It was good while the undisturbed one drove; the other had 0.4 to 3 cores of
  steal. After the first takeover the sources sent about twice the bytes that the results needed.
- **D** gave the sinks the two VMs that had shown the least steal, which left too few good VMs for
  more than 4 sources. Its overloaded runs at label share 0.02 waited before the acknowledgement, with
  no hedges: each source took 73 to 76 MB/s from the generator, a third of that pair's earlier rate.
  The pairs were not measured again, so that cause is likely but not proven.

The processors were never the limit: each used 0.01 cores at 800,000 events/s and at most 152 MB, and
a backlog drained through them at 3.8 million results/s.

### What belongs to the product

A slow VM starts each collapse, but these make it worse. Commit 8e4f92f addresses the first
two, with partial success when the sink's input is saturated; the other three remain.

1. **Two drivers double the load when it is least affordable.** The standby judges the driver by one
   link, which also carries the results. Once that link is late, both sinks dispatch and both ship.
2. **Hedges exceed their 10% budget**, up to 43% of the micro-batches with 2 saturated sources, because
   the oldest runs are exempt. Under lookahead each also resends its labelled rows to the sink.
3. **A producer stays with a source that is slow but commits.** One such source of 8 gave a p99.9 of
   3,191 ms beside a median of 46 ms.
4. **A dead source's producers all move to the next source**, which must carry twice its share.
5. **At label share 1.0 every row passes through one sink**, so more sources do not help.

## Faults

Longest output gap in ms, within 2 s of the fault or 8 s of a restart. Processor faults hit 2 of every
group at once. Highest latencies are in brackets where they passed 200 ms.

| Fault | 400 VMs, D, 400,000/s | 400 VMs, D, 600,000/s | 400 VMs, C, 700,000/s | 40 processors, 8 sources, 1,250,000/s |
| --- | --- | --- | --- | --- |
| Before any | 31 | | 2,872 (5,399) | 23 |
| Processors killed | 16 | | 148 (3,783) | |
| Processors restarted | 20 | | 77 (344) | |
| Processors paused | 22 | | 62 (409) | 15 |
| Processors resumed | 24 | | 401 (903) | 26 |
| Source killed | | | 80, later 394 (2,306) | 33 (410) |
| Source restarted | | 41 (3,238) | 523 (3,598) | 38 (318) |
| Driving sink killed | | 101 | 2,187 in the next 12 s (29,426) | |

The first run's longest gap, 39 ms, came 10 s or more after a restart. Under C the faults cannot be
told from the noise, and the sink that survived was the slow one. In the second run the source died
just before the load began, and its backlog had not drained when the sink was killed. By mistake, the
last run also killed both sinks for 12 s: output stopped for 24 s, sources refused events, and all 124
million results were right.

An earlier run on 28 VMs had 40 processors, 150,000 events/s and label share 0.5. It checked 42.75
million results, and none was wrong.

| Fault | Longest output gap, ms |
| --- | --- |
| Source partitioned | 42 (latency 195) |
| Sink partitioned | 159 |
| Source partitioned one way | 39 |
| Sink partitioned one way | 106 |
| Controller partitioned | 331 |
| 2 processors of every group partitioned | 23 |
| 1% packet loss | 37 |
| Source loses power | 71 |
| Sink loses power | 104 |
| Every node loses power | 18,800, including the restart |
| Source destroyed and replaced | 198 |

## Wrong guesses

- **BBR's pacing.** One connection was paced just above its load. CUBIC changed one pair of runs of
  three, and not the saturation rate; the slow pairs were the cause.
- **Too few connections.** Four connections double a slow pair, yet 16 producers on 8 sources gave
  1,259,000 events/s against 1,273,000, and 12 on 6 changed little. The transport was left as it is.
- **Timeouts too short for this network.** A build with ten times the suspicion, takeover and copy
  timeouts and hedge delay had no hedges, and was worse. Its driving sink received 55 MB/s, the full
  rate, but sent 23 with its tunnel at 0.84 cores, and dropped 1.3 GB of messages. Hedges amplify an
  overload; they did not start this one.
- **Small messages to 400 peers saturate any sink's tunnel.** On a good VM at 800,000 events/s it used
  0.59 cores with 400 processors and 0.52 with 40. The p99.9 was 150 against 65 ms, but the first of
  those runs had the shorter warm-up and its delay was in the acknowledgements.

## Second campaign

### What changed

Commit 8e4f92f, against b6794a3:

| Change | Effect by itself |
| --- | --- |
| Every hedge is charged to the budget, with a long backoff once it is spent | In simulation (`CongestionTest`, a saturated link into the sink), hedges fell from 91-157% of the dispatched micro-batches to 10-15%, and results rose by 38-57% |
| The standby does not drive while checkpoints overtake it | No takeover at label share 0.02 without a fault; no help when the sink's input is saturated |
| A proposal interval of 4 ms per source, from 8 to 24 ms | Not measured alone here |
| Dispatches go to as few groups as the load needs | No gain shown; see below |
| Disk buffers on huge pages | Not measured alone here |

Other VMs of the same kinds, 6 sources, CUBIC. The generator warmed up for 10 to 13 s, and for 22 and
30 s on a fresh cluster; 6 to 10 s were measured. **The goal was missed again**, and no result was wrong.

### The network, corrected

**Slow pairs are not slow receivers.** Of 18 VMs, each receiving from three others, most were fast
from one sender (about 200 MB/s) and slow from another (about 60). The fast pairs formed two sets,
with a round trip about 0.5 ms shorter inside a set. The generator, sources and sinks all came from one set.

**With the 400 VMs added, a VM received only about 140 MB/s**, with plain sockets too:

| Plain TCP, MB/s | Before | With the 400, no load |
| --- | --- | --- |
| Into the driving sink | 366 from 9 peers, while sending 443 | 145 from 6 peers |
| One connection inside the set | 189 to 248 | 129 and 151; three connections, 108 |
| From the generator to the 6 sources | | 768, or 128 each |

Why is unknown. That one limit predicts each saturation below. A source receives 695 bytes per event, so
six at 130 MB/s take 1.12 million events/s, and 1.5 million would need more than 8. At label share 1.0 the
sink receives 395, so 145 MB/s allow 367,000, of which hedges and a second driver take a part. It also
fits set D of the first campaign, whose sources stopped at 73 to 76 MB/s from the generator, half of their input.

### Runs

The first two have 40 processors on four 8-core VMs, with the same sources and sinks, before the 400 were added.

| Processors | Label share | Offered | Delivered | Updates/s | p50 ms | p99.9 ms | Hedged | Note |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40 | 0.02 | 1,500,000 | 1,504,000 | 5,219 | 95 | 484 | 0.4% | acknowledgements 442 ms; steal up to 1.0 |
| 40 | 1.0 | 800,000 | 800,000 | 2,643 | 60 | 286 | 1.5% | the sink received 326 MB/s |
| 400 | 0.02 | 800,000 | 800,000 | 2,666 | 47 | 82 | 0 | |
| 400 | 0.02 | 800,000 | 800,000 | 2,674 | 47 | 74 | 0 | |
| 400 | 0.02 | 1,000,000 | 1,000,000 | 2,952 | 67 | 297 | 0.9% | fresh cluster; acknowledgements 278 ms |
| 400 | 0.02 | 1,000,000 | 1,000,000 | 2,993 | 62 | 206 | 0.1% | acknowledgements 187 ms |
| 400 | 0.02 | 1,250,000 | 1,111,000 | 2,178 | 945 | 3,451 | 0.2% | sources received 122 to 143 MB/s |
| 400 | 0.02 | 1,250,000 | 1,157,000 | 2,550 | 691 | 3,402 | 0 | 18 producers |
| 400 | 0.02 | 1,500,000 | 1,115,000 | 1,723 | 3,189 | 7,049 | 0.5% | sources received 114 to 140 MB/s |
| 400 | 1.0 | 400,000 | 255,000 | 1,271 | 6,201 | 7,803 | 21% | the other sink drove; 42 takeovers |
| 400 | 1.0 | 600,000 | 315,000 | 944 | 9,880 | 13,345 | 14% | the sink received 142 MB/s; 11 takeovers |
| 400 | 1.0 | 800,000 | 307,000 | 618 | 18,039 | 24,150 | 35% | 144 MB/s; 76 takeovers |

At label share 0.02 an overload no longer collapses: 1.5 million offered deliver 1,115,000 with 0.5%
hedged, where set C delivered 776,000 with 49%. The VMs differ, so not all of that is the code's. At label
share 1.0 no offered rate was low enough to hold. The standby still took over again and again, often for
less than 30 ms, and received 63 to 135 MB/s where the results need 11.

### Faults

One run of 95 s at 1,000,000 events/s and label share 0.02: 2 processors of every group killed, restarted
8 s later, 2 others paused for 6 s, the driving sink killed and restarted, and a source killed and restarted.
All 104 million results were right, and 1.8% of the micro-batches were hedged. **The longest output gap
of the whole run was 174 ms**, the median latency 71 ms, and the highest 7,291 ms.

The generator's timeline was not saved before its VM was released, so there is no gap or latency per
fault. The other machines' byte counters give the output for each second:

| Fault | Output, of the offered rate |
| --- | --- |
| Processors killed, restarted, paused, resumed | 91% or more in every second |
| Driving sink killed | The standby drove after 84 ms; no second fell short |
| Source killed | About 88% until it was back, 17 s later |

The highest latency was in the acknowledgements (7,242 ms), and fits the source's failure: the next source
got both shares, and could receive only a third more than its own. Even shared evenly, that rate is at the limit
of five such sources.
Processor faults at label share 1.0 were not run.

### Few groups against round robin

The guess was that messages to many idle peers cost a sink more than the same messages to a few busy
ones, so `ProcessorPool` keeps the work on a small set of groups that moves through the fleet. For round
robin, the sinks ran with `NANOS_PER_DISPATCH` and `MAX_BUSY_NANOS` at 200 s. 400 processors, 800,000
events/s, both sinks restarted before each run; CPU is in cores:

| Policy, in order | p50 ms | p99.9 ms | Sink: tunnel | JVM | steal | Mean source: tunnel | steal | Busiest processor's second, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Few groups | 47 | 82 | 0.42 | 0.73 | 0.13 | 0.53 | 0.28 | 8.8 |
| Round robin | 54 | 94 | 0.46 | 0.87 | 0.60 | 0.54 | 0.43 | 1.4 |
| Few groups | 47 | 74 | 0.43 | 0.77 | 0.15 | 0.51 | 0.22 | 8.6 |

**No gain is shown.** The tunnel's cost differs by 0.04 cores or less, and the one round-robin run, 7 ms
slower at the median, had four times the steal on its sink. Whether the policy moves the saturation rate was not tested.

Five earlier runs of this comparison are void: a mistimed schedule restarted both sinks during each. Output
stopped for 6.4 to 8.6 s, and all 71 million results were right.

## Third campaign

Packed rows and the `handoff` plan, on VMs of the same kinds, with their default congestion control
(BBR). **1.5 million `freight` events/s pass through 2 sources and 400 machines, at a median of 65 to
77 ms, but no five-minute run kept its p99.9 within 200 ms.** No result was wrong.

### Selection

The generator, the sources and the sinks were selected. One connection carried 160 to 270 MB/s from some
VMs and 16 to 120 from others. With the 400 running, plain sockets from five peers delivered 211 MB/s into
a source and 162 into another VM. So the sources' 105 to 116 MB/s are about half of that limit, while each
also sends 175.

| Unselected or poorly selected | Effect at 1.5 million offered |
| --- | --- |
| Generator to source: 41 and 45 MB/s with plain sockets, where 62 are needed | 0.7 to 1.2 million delivered |
| A source with 2.0 cores of steal | 1.43 million delivered, p99.9 1.2 s |

### Against the baseline, 40 processors

Three alternating rounds of 10 s with 2 sources; the packed runs killed 8 processors. The standby sink
had up to 2.9 cores of steal.

| Build | Offered | Label share | Delivered, thousands | p99.9 ms | Bytes between nodes |
| --- | --- | --- | --- | --- | --- |
| e0dfd5c, before packing | 400,000 | 0.02 | 398, 359, 394 | 614, 1,638, 368 | 943 to 980 |
| e0dfd5c | 400,000 | 1.0 | fell 9 s behind, 348, 355 | none, 3,355, 1,590 | 1,337 |
| 3fb8902 | 1,500,000 | 0.02 | 1,410, 1,403, 1,491 | 1,948, 848, 515 | 281 to 289 |
| 3fb8902 | 1,500,000 | 1.0 | 1,436, 1,491, 1,492 | 638, 280, 259 | 279 |

Other runs of the packed path at label share 1.0 gave 108 and 165 ms. CUBIC was no better than BBR (257 against 165 ms).

### 400 processors on 400 VMs

Commit 0d6ad19. The five-minute runs killed 80 processors in their first 15 s.

| Data | Sources, producers | Label share | Seconds | Offered | Delivered | p50 ms | p99.9 ms | Note |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 2, 2 | 0.02 | 12 | 1.5 M | 1.49 M | 63 | 110 | |
| `freight` | 2, 2 | 1.0 | 12 | 1.5 M | 1.49 M | 66 | 119 | |
| `freight` | 2, 2 | 0.02 | 310 | 1.5 M | 1.5 M | | not saved | worst 667 ms; 11 of 154 intervals of 2 s passed 200 ms |
| `freight` | 2, 2 | 1.0 | 310 | 1.5 M | 1.47 M | 67 | 15,606 | the subscriber fell behind after 246 s |
| `freight` | 2, 6 | 0.02 | 312 | 1.5 M | 1.49 M | 65 | 2,648 | acknowledgements 2,605; steal 0.8 on both sinks |
| `freight` | 2, 6 | 1.0 | 312 | 1.5 M | 1.50 M | 77 | 826 | acknowledgements 783 |
| `freight`, TLS | 2, 6 | 0.02 | 20 | 1.5 M | 1.49 M | 71 | 136 | |
| `freight` | 2, 6 | 0.02 | 20 | 1.5 M | 1.36 M | 280 | 5,906 | a source killed; gap 306 ms |
| `freight` | 6, 6 | 0.02 | 12 | 2.25 M | 2.20 M | 126 | 1,747 | one source had 3.7 cores of steal |
| `freight` | 6, 6 | 0.02 | 12 | 3 M | 2.63 M | 1,158 | 3,213 | the same; acknowledgements 2,443 |
| `freight` | 6, 6 | 1.0 | 12 | 3 M | 1.81 M | 7,807 | 9,282 | waited after the acknowledgement; steal about 1 on five sources |
| `freight` | 8, 8 | 1.0 | 10 | 3 M | 1.49 M | 10,248 | 11,715 | sinks that send 75 MB/s per connection; both drove |
| `gaussian` | 8, 8 | 0.02 | 12 | 1.5 M | 0.79 M | 7,434 | refusals | waited before the acknowledgement |
| `gaussian` | 8, 8 | 1.0 | 12 | 1.5 M | 0.97 M | 2,796 | 7,594 | the same; 747 bytes between nodes |

- **The 15 s were the product's.** The driving sink stayed at a mean of 25 ms, the standby fell behind,
  and the subscriber's rule for a lagging sink also left a sink that was catching up. It now stays
  (`SinkLagDetector`). The two later runs had that change, and their tails were in the acknowledgements.
- **The remaining tail is before the acknowledgement.** At one source, 1.2% of the requests took over
  200 ms from admission to commit, and the two syncs of a record up to 720 ms. That source had retransmitted
  13,818 TCP segments and the generator 27,881, and the minimum retransmission timeout is 200 ms. Records
  finish in order and a copy is repeated only after 400 ms, so one stalled connection would hold every
  acknowledgement. That cause fits, but is not proven. [Later runs](link-stalls.md) on 40 processors found
  other causes: heap commits and stalls of single links.
- **A saturated link between the sinks still makes both drive.** In the 8-source runs they dispatched 249,000
  and 213,000 micro-batches. Heartbeats that were over 250 ms late counted as absent
  ([since changed](link-stalls.md#two-drivers-on-a-saturated-link)).
- **The `gaussian` runs do not show the cluster's limit.** One generator had to send 450 MB/s, and five
  of the eight sources were slow senders.
