# The latency tail across machines

> Superseded, wholly or in part, by [client-failover.md](client-failover.md).

## Problem

With 2 sources and 2 sinks, 1.5 million `freight` events/s had a p99.9 of 826 and 2,648 ms over five
minutes ([fleet.md](fleet.md#third-campaign)). TCP retransmission timeouts were the suspect.

**That guess was wrong.** The causes found were heap commits and stalls of single links. With the changes
below, the two five-minute runs had a p99.9 of **126 and 151 ms**, on 40 processors. 400 machines were not
run again, and 200 ms is not held through the loss of a source.

## Method

AMD EPYC virtual machines on shared hosts, ext4, no TLS, default settings, 8+2, 2 producers. The generator,
sources and sinks had 8 cores each; each controller had a 2-core VM, and 40 processors shared ten more.
Every run had a fresh cluster and a warm-up of 24 s. The load is 1.5 million `freight` events/s unless
stated. No result was wrong. "Steal" is the highest mean among the five large VMs, in cores.

The large VMs were **selected** by the speed of one plain TCP connection, in MB/s:

| Fleet | Selected | All pairs | Generator to sources | Among the selected |
| --- | --- | --- | --- | --- |
| A | 5 of 9 | 50 to 237 | 159, 191 | 135 to 217 (one sender not recorded) |
| B | 5 of 11 | 15 to 229 | 188, 177 | 136 to 229, and two links of 65 and 73 |

A source receives 62 MB/s from its producer, 122 in all, and sends 237. Fleet B lost one processor VM
during the alternating runs, so the later runs that kill processors have three down in two groups.

Each VM logged, with timestamps: pauses of every vCPU, UDP round trips, the kernel's statistics of every
TCP socket each 25 ms, safepoints, and the threads' kernel stacks when the role thread stopped. The builds
had extra log lines for slow syncs, copies and proposals.

## Causes

The first run had 14 episodes above 200 ms, and one retransmission timeout on the five large VMs.

1. **Heap commits.** `HeapWarmUp` committed 85% of the heap. ZGC committed the rest during the first minutes
   of load, and every allocating thread waited in `shmem_fallocate` for 40 to 120 ms, often twice in
   sequence. The 70 ms timeouts then caused failovers and takeovers, and latencies up to 850 ms.
2. **BBR's round-trip probe.** It limits a busy connection to 4 packets in flight for 200 ms. The VMs'
   traffic passes through a TCP tunnel, so all traffic from one VM to another then gets about 5 to 25 MB/s,
   UDP included. The tunnel's socket showed a window of 4 during these stalls. They hit each producer's
   link every 10 to 100 s, and gave 210 to 300 ms. Heartbeats still arrive, so nothing failed over.
3. **A handover during such a stall between the sinks.** The successor lacked the results and repeated
   them: 390 and 570 ms.

## Changes

Single runs in sequence, with varying steal; only the first gain is far above the noise.

| Build | Fleet | Label share | Seconds | p99 ms | p99.9 ms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 4f7202e, CUBIC inside the tunnel | A | 0.02 | 100 | 261 | 397 | 0.6 |
| 4f7202e, the whole heap committed (`-Xms`) | A | 1.0 | 150 | 84 | 178 | 0.3 |
| Also: producers leave a delayed link; overtaken copies are repeated | A | 1.0 | 150 | 89 | 126 | 0.3 |
| Also: relayed heartbeats, bundled requests, record groups | B | 0.02; 1.0 | 60; 150 | 237; 214 | 358; 515 | 0.6; 0.8 |
| Also: a handover needs two slow periods; subscribers leave a delayed sink | B | 0.02; 1.0 | 120; 150 | 105; 148 | 248; 284 | 0.6; 0.9 |
| **Also: a producer stays unless its link's rate has halved** | B | 0.02; 1.0 | 300; 300 | 87; 111 | **126; 151** | 0.7; 0.5 |

The runs on fleet B killed 2 processors of every group in their first seconds. In the last row the medians
were 53 and 61 ms, the maxima 187 and 214, and the longest output gaps 70 and 69. Its generator had a steal
of 0.1, against 0.6 and 0.9 in the row before, so that step is not the code's alone.

- **Producers.** A heartbeat reports how many requests the source has received. Their delay is specific to
  one link, unlike the lag of commits, and shows a stall within 60 ms (`TransitDelayDetector`). The first
  version ignored the rate: the burst of a resend then drove the other source's producer onto the stalled link.
- **Subscribers.** A response has the sink's clock, so the client measures queueing without a common clock
  (`ResultDelayDetector`). Preferring the driving sink was not built: it would put every subscriber on the
  busiest link. The Python client has neither of these two detectors.
- **The heap** takes about 0.5 s longer to commit. `SoftMaxHeapSize` was not tried; it would add collections.

Against 4f7202e, alternating runs of 60 s on fleet B. The new build has all other work of that time too:

| Label share | p99.9 ms before | After | p50 ms before | After | Steal |
| --- | --- | --- | --- | --- | --- |
| 0.02 | 844 | 168 | 60 | 76 | 1.8, 1.5 |
| 1.0 | 470 | 194 | 74 | 63 | 1.4, 1.4 |
| 0.02 | 356 | **213** | 64 | 70 | 2.1, 1.8 |

On quiet VMs the median acknowledgement rose from about 31 to 38-44 ms when bundles and record groups were added.

## A client's link that is slightly too slow

A proxy limited one node's link to the client, under 10,000 events/s of 3 features on a local 2+1 cluster on 4 shared
cores. The results need about 85 KB/s, and the requests about 250. Highest latency within 7.5 s of the fault (4.5 s for a
stalled link), in seconds; one run each:

| Client | Link | Before | With `SlowLinkDetector` |
| --- | --- | --- | --- |
| Python subscriber | stalled | 0.17 | |
| Python subscriber | 60 KB/s | 3.61, no failover | 0.49 |
| Python subscriber | 75 KB/s | 1.47, no failover | 0.46 |
| Java subscriber | 80 KB/s | 1.05, 0.09 | 0.09, 0.46, 0.09 |
| Python producer | stalled | 0.19 | |
| Python producer | 150 KB/s; 220 KB/s | 1.07; 1.04, with two failovers each | |

Responses queued in the network's buffers, and their `end_offset` is as old as they are, so the subscriber saw no lag.
Java's detector of sudden delays compares with a moving mean, which can follow a gradual increase. Both clients now
also leave a sink whose responses have queued for 400 ms and still increasingly so, unless it is sending a backlog.
A subscription with a filter has no sink clock in its responses, and is not covered.

### The Python producer

It had Java's rule: a source is slow after a lag of 250 ms, and has another 250 ms to drain. There were two causes:

1. **`send` blocks, so the backlog is in the caller.** Java's lag includes every queued event. Python's restarted with each
   send, and again at its first commit, although the events had already waited for the whole previous send.
   `BacklogEstimator` now adds that wait if a send is larger than the previous one and follows it at once.
2. **Leaving doubles the timeout for 10 s,** but the minimum applied for only 3 s after the return. It now applies for
   10 s. Java keeps the 3 s, and was not measured in this case.

The same load and cluster on ext4, without labels, at a load average of 35 to 75. Each send has all events that are due.
Both versions ran at the same time; three runs each:

| Link to the producer's source | Highest latency in 12 s, before | After |
| --- | --- | --- |
| 150 KB/s | 1.09, 1.14, 1.17 | 0.58, 0.58, 0.56 |
| 220 KB/s | 1.02, 0.73, 0.72 | 0.50, 0.42, 0.59 |
| 60 KB/s for 1.5 s, and again 6 s later | 1.49, 1.76, 1.72 | 0.57, 0.40, 0.35 |

| Both sources alike | Changes of source in 20 to 25 s, before | After |
| --- | --- | --- |
| Healthy | 0, 0, 0 | 0, 0, 0 |
| A delay of 80 ms; of 150 ms | 0, 2, 0; 2, 2, 0 | 0, 0, 2; 0, 0, 0 |
| 150 KB/s, sends of 1,200 events; of 2,000 | 7, 0, 7; 9, 4, 7 | 0, 7, 7; 4, 9, 9 |
| Saturated by sends of 50,000 events; of 400,000 | 5, 0, 0; 3, 3, 4 | 2, 4, 0; 4, 2, 2 |

The last two rows predate the last option below, which does not affect sends of a constant size.

| Option, one run per link unless stated | Outcome |
| --- | --- |
| The second change alone | 0.76 to 1.14 s |
| The first change alone | 0.43 to 0.55 s, but 1.01 s when the link slowed again |
| The second, and no restart of the lag at any send's first commit | 0.66 to 0.78 s. It lowers the threshold for every producer with several requests per send |
| That, and no drain while requests are in transit | 0.42 to 0.55 s, but 6 and 7 resends on two equally slow links, against 0 |
| Subtracting the shortest send's duration from the wait once, not twice | 0, 4 and 4 changes of source at a delay of 150 ms |

A caller that keeps its sends at a constant size hides its backlog. If both links are slower than the input, the
producer changes its source about every 2 s, with or without these changes; the cause was not examined.

## Packet loss

Both sources lost 1% of what they sent, which does cause retransmission timeouts. Runs of 45 s on fleet A;
p99 and p99.9 in ms:

| Build | Steal 0.6 to 0.7 | Steal 1.3 to 1.9 |
| --- | --- | --- |
| A copy is repeated after its timeout only | 215, 305 | 555, 679 |
| **Also once one that was sent 20 ms later is confirmed** | 154, 253 | 258, 299; 405, 487 |
| That, with `TCP_NOTSENT_LOWAT` of 128 KiB to avoid a stalled connection | | 301, 396; 370, 480 |

The socket option showed no gain and was dropped. 200 ms is missed at this loss rate.

## Two drivers on a saturated link

The simulation gave every connection a fair share, so heartbeats were never late. With one shared queue, as
in a router or a tunnel, it reproduces the defect. Milliseconds with two drivers, of 5,000:

| Saturated | Before | Heartbeats also through two sources | And late ones count while they show new commits |
| --- | --- | --- | --- |
| The link between the sinks | 4,935 | 0 | 0 |
| Both sinks' output | 2,553 | 2,190 | 0 |
| Both sinks' input | 2,615 | 2,175 | 0 |
| That input halved again | 3,044 | 2,465 | 388 (1,463 with an idle subscriber) |

On fleet A with both sinks limited to 40 MB/s, the overlap fell from 1.25 to 0.31 s and the takeovers from 27
to 17; at 2.2 million/s and label share 1.0, from 0.25 to 0.15 s and from 14 to 12. The remaining overlaps
are short. Output was only about 0.7 and 0.4 million/s there, and did not clearly improve.

A driver now finishes its work in flight before a handover. In a simulated overload of 10 s, the mean of 12
seeds rose from about 66,000 to 70,000 results. `OverloadLimit` had noticed the lag up to 1 s late; the final
lag exceeded 2.5 s for 4 of 12 seeds, and now for 1.

## Faults of sources, sinks and controllers

Highest latency, and longest output gap in brackets, in ms. P8's 1 s held each time; the goal of 200 ms did not.

| Fault | Fleet A, third build above, label share 0.02 | Fleet B, aa89a22, label share 1.0 |
| --- | --- | --- |
| Source paused and resumed | 176 (67) | 651 (68), when its producer returned |
| Source killed, down for 20 s | 154 (65) | 298 (77) |
| Source restarted | 245 (122) | 360 (112) |
| Driving sink paused | 200 (140) | 240 (125) |
| Driving sink killed, twice | 163 (99), 254 (162) | 254 (91), 214 (116) |
| Each controller paused, the worst | 287 (208) | 529 (411) |
| Controller killed, the worst | 247 (143) | 208 (118) |

The last column is read from the generator's progress lines, since its summary was lost. The controllers were
paused 6 s apart, and the later elections took longer.

With one source killed for the last 55 of 60 s (aa89a22, fleet B), all 1.5 million events/s were delivered,
at a p99.9 of 683 ms (label share 0.02) and 306 ms (1.0). The remaining source sent 380 MB/s or more, and a
producer has no other link to move to.

## `gaussian` with two sources

| Fleet | Offered | Label share | Seconds | Processors killed | p99.9 ms |
| --- | --- | --- | --- | --- | --- |
| A | 550,000 | 0.02 | 30 | no | 104 |
| A | 700,000 | 1.0 | 30 | no | 165 |
| B | 500,000 | 0.02; 1.0 | 45 | yes | 179; 322 |
| B | 650,000 | 0.02; 1.0 | 60 | yes | 376; not saved, worst 4,244 |
| B | 850,000 | 0.02 | 25 | no | 1,439, with 840,000 delivered |

So 500,000 events/s were always delivered, but not always within 200 ms. At that rate each producer's link
carries 77 MB/s, and at 850,000 it carries 137, three quarters of a plain connection's speed.
