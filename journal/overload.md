# Timeouts that feed an overload

## Problem

One run of 0.2.0 at 1.5 million events/s, on a host that withheld 8 cores, collapsed while 80
processors restarted. Latency rose to 36 s and stayed there when the load fell. Busy loops did not
reproduce it. That run was not repeated; the following reproduces its symptoms at a smaller scale.

## Reproduction

The simulation had no limit on capacity, so repeated work was free. `Bottleneck` adds one: a link or
host that serves its connections in turn. With 24 processors and 14,000 events/s, a third of the
processors is killed, and the others, the sources and the sinks pause for 120 of every 420 ms. After
5 s the faults end and the load halves. 0.2.0 then delivered 300 events/s of the 7,000 offered, with
24 to 54 dispatches per finished micro-batch.

## The loops

| Loop | Bound |
| --- | --- |
| A new driver dispatched 1,024 micro-batches at once. They shared the links, so none finished within 300 ms, and the other sink took over. The first result made the slower sink discard its window | `CongestionWindow`; a handover instead of a competition (`DriverSelection`) |
| A suspicion hedged at once and without a budget, and under congestion every peer is suspected. Round trips were measured from the latest hedge, which hid the congestion | Every hedge waits three measured latencies (`LatencyEstimator`). A node's own pauses do not count (`RunningClock`) |
| Every unconfirmed record was copied again every 50 ms | `CopyTimeouts`, and a budget of 10% with a burst of 256 records. A copy counts as lost only once its target has confirmed a later one |
| Each controller resent all unapplied entries every 20 ms: 6 GB offered where 12 MB were needed | One repeat in flight, by a counter that the follower echoes |
| A producer resent its window after every silence of 100 ms | `AdaptiveTimeout`; not measured by itself |

Results in 5 simulated seconds, of 70,000 offered, for two seeds, with the dispatches per finished
micro-batch. Each row includes those above it.

| Change | Pauses, 8 MB/s for all traffic | 4 MB/s for scoring | 1.2 MB/s into each sink |
| --- | --- | --- | --- |
| 0.2.0 | 8,459 (13), 7,945 (11) | 2,635 (34), 10,982 (7.3) | 10,737 (7.3), 13,376 (7.8) |
| Congestion window | 6,438 (6.1), 26,678 (1.7) | 25,461 (1.9), 26,283 (1.8) | 20,163 (2.0), 12,327 (3.1) |
| Handover | 9,369 (6.0), 6,880 (7.3) | 8,862 (6.1), 10,170 (5.3) | 9,055 (4.7), 10,235 (4.5) |
| Hedges wait for round trips; rarer handovers | 18,608 (2.5), 25,626 (2.1) | 20,639 (2.4), 19,604 (2.6) | 16,338 (2.2), 16,054 (2.4) |
| Manifest latency, copy timeouts, own pauses | 33,115 (1.3), 27,637 (1.3) | 31,364 (1.2), 28,193 (1.4) | 19,636 (1.4), 19,425 (1.5) |
| One metadata repeat | 36,141 (1.2), 32,593 (1.4) | 30,697 (1.3), 27,797 (1.4) | 19,844 (1.3), 19,425 (1.5) |
| Peak latency | 21,180 (1.7), 32,808 (1.2) | 30,254 (1.3), 30,585 (1.3) | 19,597 (1.4), 19,858 (1.4) |

- The handover by itself makes a general overload worse, because each trial discards a window. It
  stays for P8: with a slow link between the sinks, the lag fell from 4 s to 0. In the last two
  columns, the time with two drivers fell from up to 3.4 s to 0.
- Before the metadata change, the second seed of the first column did not recover.
- The peak is for `CongestionTest`, where the mean hid a congested holder behind a fast one: 15 to 40%
  of the micro-batches were hedged on a saturated manifest link, and now at most 8% in 12 seeds. The
  link of 2.5 MB/s then carried 97% of the load, above that test's check for saturation. The row now
  requires more results, and a saturated row of 2 MB/s was added.

Real processes: 20 processors, 100,000 events/s, label share 0.02, ext4, all confined to 4 cores of a
machine that other work kept at a load average of 47 to 92. Both builds were overloaded even before
the fault: 15 s in which every node but the controllers got SIGSTOP for 150 of every 400 ms. Two
alternating runs each; every result was right.

| | 0.2.0 | Now |
| --- | --- | --- |
| Median latency, ms | 9,036, 14,303 | 152, 254 |
| Maximum latency, ms | 20,070, 24,740 | 12,648, 9,994 |
| Hedged micro-batches | 17,047, 22,470 | 88, 142 |
| Copies sent again | 84,807, 127,587 | 1,045, 1,249 |
| Takeovers | 79, 114 | 12, 17 |
| Bytes that the sources sent per event | 3,316, 4,243 | 886, 915 |

## Slow nodes

No measurement at one node tells a slow node from an overloaded cluster. So producers, subscribers and
sinks all try the alternative when their lag passes a timeout, and each trial doubles that timeout. A
trial is cheap: a producer first lets its requests in flight finish, and a new driver starts with 32
micro-batches. The clients' rules are tested against mock nodes only; the simulation's clients keep
fixed timeouts.

## Tried and dropped

- **No backoff once the hedge budget is spent.** Two rows of `CongestionTest` exceeded their limit.
- **A copy timeout of up to 400 ms from the first send.** After an earlier outage, two dead targets
  took 1,017 ms in seed 3401, against P8. The first two sends now wait at most 250 ms.
- **Copy timeouts without a budget.** Once copies shared a connection with manifests, targets were
  silent for a second at a time, and 2.6 copies were repeated per micro-batch.
- **A window that shrinks with latency** was rejected without a run. A disk serves in proportion to the
  queued requests, so reads would starve behind writes ([throughput.md](throughput.md)).
- **Proposal retries** were a wrong guess. One proposal is in flight per node, and it is repeated less
  often than new ones are normally made.

## What remains

- Where the roles share cores, accepting events starves scoring. With 10 processors on 4 quiet cores and
  10 million events/s offered, 230,000 to 620,000 were delivered, and 1.0 to 1.4 million once the input
  stopped (one run). The backlog drained unaided, and 430,000 events/s then had a worst latency of 200 ms.
  Not tried: the [flood throttle](fairness.md) for equal producers too, once the lag has lasted for seconds.
- With send queues of only 48 KB, which drop pieces, the window overshoots repeatedly: about two
  dispatches per micro-batch, and the backlog did not shrink in the 3 s after the load halved.
- When the metadata alone saturates a sink's link, its heartbeats are no longer current, and both sinks
  drive at times.
- `ResultRepair` repeats a fetch of up to 1 MiB every 100 ms, without backoff.
