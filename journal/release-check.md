# The release check of 0.3.0

The checker was a model that did not write the code, with a new program on the public Java client and a
model written from the formulas. [independent-check.md](independent-check.md) has the earlier checks. This pass
checked commit 586ece6.

**Result.** Nine runs on 18 machines acknowledged 722 million events, across 2,992 job updates, rollbacks, freezes
and unfreezes. None was lost, repeated, reordered or scored wrongly, and the cluster always recovered by itself.
No single fault of a source, sink or controller caused a gap above 820 ms. Two things did not hold:

- **Beside a quiet producer, one lossy or slow link cuts the throughput for as long as it lasts**, to as little as 8%.
- **P5's 50 ms was exceeded in 11 of 19 processor faults, up to 109 ms.** Periods without a fault reached 108 ms, so
  these runs neither attribute that to the processors nor show that P5 holds.

## Method

AMD EPYC virtual machines on shared hosts, with ext4 and a tunnelled network: 3 controllers (2 cores), 2 sources (6),
2 sinks (5), two groups of 8+2 on 10 machines (2), and the clients (8). Sources and sinks had up to 0.9 cores of steal.
A power loss dropped unsynced writes. `backlog.max_bytes` was 2 GiB, and 1 GiB in run 1.

Four open-loop *busy* producers sent shipment-like rows of 40 features, and caught up on at most 1 s after an outage. Two
*quiet* ones sent 500 events/s each, and a seventh fenced itself every 1.7 s with requests in flight. Two subscriptions
started on different sinks, and a third had a filter. Except in runs 5 and 6, a fourth read 4 s late and changed its sink
every 5 s. During most faults, a client changed or exported the model two or three times a second. Job updates changed the
order, presence and scaling of features, the optimizer (`sgd`, `adagrad`) and its settings.

| Run | Plan | Events/s | Label share | Results | Faults |
| --- | --- | --- | --- | --- | --- |
| 1 | `auto` | 400,000 | 0.02 | 117,981,550 | r and more processors; a flood; a stopped subscriber |
| 2 | `lookahead`, TLS | 300,000 | 0.2 | 91,921,189 | Each role paused, without power, and cut off in either or both directions |
| 3 | `auto` | 800,000 | 0.02 | 183,896,751 | Empty and old disks; pairs of nodes; every node |
| 4 | `handoff` | 300,000 | 1.0 | 102,234,711 | Slow disks; slow and lossy links; partitions between roles |
| 5 | `auto` | 1,200,000 | 0.02 | 121,291,999 | With second copies on the standby: pairs; every node, and a source's disk |
| 6 | `auto` | 300,000 | 0.02 | 49,222,185 | Lossy and slow links, without and with the low-rate producers |
| 7 | `coded` | 8,000 | 0.3 | 1,472,732 | Processors; empty disks; every node |
| 8 | `auto` | 4,000 | of the flights | 336,776 | `produce` and `consume --output` lose power four times; so do sources, a sink and every node |
| 9 | `auto` | 200,000 | 0.02 | 53,742,475 | Full disks; three machines destroyed, two of them replaced |

Every run is reported. A first start of run 1 was cancelled before the checker's JVM had started.
The checker detected nine planted errors: a dropped and a repeated micro-batch, a wrong version, a probability off by
2e-9, one bit at the second sink, a missing filtered result, an order violation, a lost last event and an unrecorded job update.

## Promises

| Promise | Check | Outcome |
| --- | --- | --- |
| P1 Saved | Each acknowledged event has a result, also after every node has lost power and one its disk | Held |
| P2 Exactly once | Offsets and each producer's sequence are consecutive. A hash of every field agrees between the subscriptions. A released offset is an error | Held |
| Fencing | A reopened id has at least the acknowledged count, and exactly its committed events have results | Held |
| P3 Order | Each of 3.3 million requests, and each change, follows everything that was acknowledged before it was sent | Held |
| P4, P6 | The sequential model gives every version, and every probability within 1e-9 | Held; worst error 4.3e-14 |
| [Job updates](../docs/reference/job-updates.md) | Each applies once, at its reported offset, with the documented conversion. Running producers keep their columns | Held |
| [Model history](../docs/reference/model-history.md) | The same for rollbacks and freezes. 656 exports equal the model, and include every acknowledged event | Held |
| [Stream filters](../docs/reference/subscriptions.md) | The subscription gets exactly the matching offsets | Held |
| Commands | `replay` agrees bit for bit with the file of `consume`, and an extended-precision checker within 5.5e-15 | Held |
| P5 No pause | The longest output gap at either unfiltered subscriber | **Not shown**; output resumed by itself beyond r |
| P7 Backpressure | The backlog peaked at 947 of 1,024 MiB. Busy and flooding producers were refused 6,573 times, the quiet ones never, and their acknowledgements took at most 379 ms. No node exceeded 3.5 GiB resident | Held |
| P8 Failover | The longest gap in output and in each producer's acknowledgements | Held, but see the first finding. The goal of 200 ms was often missed |
| [Repair](../docs/reference/operations.md#lost-or-damaged-disk) | Nodes rejoin with an empty or old disk, on a new machine, and after a full disk | Held |

## Worst pauses

Faults lasted 3 to 5 s, plus a node's start of up to 10 s. Each sink and controller was hit in turn, so the driver and the leader were too.

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| None, after the warm-up (runs 1 to 4 and 6) | 88 | 118 |
| r processors of each group paused, without power, cut off, slow or lossy: run 1, 12 faults | 146 | **109**; 9 above 50, and 108 without a fault |
| The same with only the four busy producers: run 6, 3 faults | 67 | 49; 44 without a fault |
| The same under `coded`, overloaded: run 7, 4 faults | 451 | **67**; 2 above 50, and 51 without a fault |
| r+1 of each group cut off | 270 | 301 |
| Source paused, without power, erased, destroyed or cut off | 291 | 264 |
| Source with a slow disk, 300 ms of delay, 20% loss or 20 Mbit/s | 404 | 364 |
| Source cut off from one role | 284 | 717 |
| Sink paused, without power, erased, destroyed or cut off | 456 | 360 |
| Sink with a slow disk, delay, loss or 20 Mbit/s | 273 | 611 |
| Sink cut off from one role | 270 | 820 |
| Controller paused, without power, with an old disk or cut off | 548 | 494 |
| Controller with a slow disk, delay or loss | 577 | 335 |
| One full disk | 75 | 49 |
| A source and a sink cut off together, at 800,000 events/s | 890 | 619 |
| A source and the standby, at 1.2 million: the [documented exception](../docs/guarantees.md#p8-failover) | 511 | 4,590 |
| Both sources, both sinks or two controllers without power | 10,934 | 12,459 |
| Every node without power, six times | 13,637 | 15,855 |
| Every disk full for 18 s | 16,193 | 16,188 |

Run 2 also had an output gap of 1,170 ms at a sink's power loss. That was an error of the fault plan: the other sink
was still starting, so both were down. Run 7's requests of about 10 events exceeded the update rate of `coded`, and
acknowledgements took up to 12 s without a fault, so it shows safety only.

## Findings

None is fixed.

**1. The flood throttle turns a gray failure into a collapse.** In run 4, 20% loss at one source held the
acknowledgements at 60,000 to 90,000 of 306,000 events/s until the loss ended. The longest gap was only 404 ms, so a
test of gaps passes. Run 6 isolated it. The busy producers' worst acknowledgement latency in ms, one fault of 5 s each:

| Producers | No fault | Source: 20% loss | Source: 20 Mbit/s | Leader: 20% loss |
| --- | --- | --- | --- | --- |
| Four of 75,000 events/s | 60 | 130 | 326 | 633 |
| Also two of 500 and one of 6,000 | 379 | 535 | **2,007** | **4,448**, and 24,000 events/s in the worst second |

Beside a quiet producer, every busy one counts as flooding. `FloodWindow` then allows the scoring rate times twice
the *lowest* recent latency, whether or not those producers cause the delay. Retransmissions raise the mean latency but not
the lowest, so the rate falls, and the window with it. The last column also includes the next finding.

Without a fault, the throttle's probe pauses the busy producers' acknowledgements for about 50 ms every 3 s. The first
guess was the checker's garbage collection; but the quiet producers in the same JVM were not affected, and the period is
`LatencyTarget.PERIOD_NANOS`.

**2. A leader with 20% packet loss can keep the leadership.** In one of four cases it was replaced after 3.5 s. In
another it won the election that its loss had caused, and led for the whole 5 s. Commits continued.

**3. Log noise.** A subscriber that closes under load makes the sink log a stack trace of gRPC (`Stream Error`). A
resumed leader once logged Ratis's error `available = -2 < 0`. By reading Ratis 3.3.1, that is a race between a reply and
the step-down, after the entry has been applied.

## Not checked

1.5 million events/s, 400 processors and the default backlog bound. Codes other than 8+2, `ftrl`, the squared loss, text
ids, imports, lag limits, extreme values, damaged files, clock skew, the replacement of a source's machine, resizing, upgrades,
Kafka and the Python client. Bit equality with `replay` was checked only in run 8, without job changes. A single full disk lasted only
9 s, during which a node can reuse its segments.

## The upgrade from 0.2.0

Checked at commit 274c6a8, against a build of 0.2.0 (1f107bb), on one machine with the code 2+1.

- **Stored data.** 0.2.0 stored three clusters (`sgd`, `adagrad` with TLS, `ftrl`) with retained results, unscored input, a
  pending model import, a partly sent file of 200,000 flights and a partly written `--output` file, and was killed. The new
  release continued each with the same results and model as 0.2.0 did on a copy, and sent the rest of the file once.
  Both releases' `replay` agreed bit for bit. Up to the import, the extended-precision checker agreed within 2.6e-15; it has no `ftrl`.
- **Programs.** 0.2.0's client commands and its Java and Python examples ran against the new nodes, with the old and the new
  CLI and libraries. Each release deleted the other's subscriptions. A Kafka import and export continued across the upgrade
  with no gap or repeat. `run`, `demo`, `bench`, `node` and the commands for several hosts ran at 437722e, before a last change of the flood window.
- **One failure, not fixed.** After the new `produce` had resumed a file, 0.2.0's took the new cursor for that of another
  file and sent all 200,000 events again. Keeping the old cursor would not protect new inputs, whose default ids differ.
  The changelog has the upgrade step, and the repeated check omits this order. In the same order, 0.2.0's `kafka import` exits 1.

## The second pass: commit 0063438

Another model that did not write the code repeated the nine runs with the same checker, on new machines of the same sizes.
Each ran once, and no start failed. Three planted errors were repeated, and detected.

**Result.** Of 767 million acknowledged events, none was lost, repeated or reordered, and the cluster always recovered by itself.
**Run 2 failed: one acknowledged freeze was applied twice.** The other eight runs had no violation.

| Run | Results | Violations | Difference from the first pass |
| --- | --- | --- | --- |
| 1 | 128,446,550 | 0 | |
| 2 | 100,148,785 | **A repeated freeze** | 22 s after the power loss of a source or sink, as in run 3 |
| 3 | 183,568,649 | 0 | |
| 4 | 102,402,402 | 0 | |
| 5 | 136,683,447 | 0 | |
| 6 | 49,515,946 | 0 | |
| 7 | 1,473,485 | 0 | A label share of 0.003, which does not overload `coded` |
| 8 | 336,776 | 0 | |
| 9 | 64,235,751 | 0 | All three machines are replaced |

| Promise | Outcome |
| --- | --- |
| P1, P2, P3 and fencing, for events | Held |
| Job updates and model history | **Violated** once in 3,232 changes |
| P4, P6 | Held; worst error 4.3e-14. Unchecked in the last 26 s of run 2, after the repeated freeze |
| Stream filters, repair | Held |
| Commands | `replay` agrees bit for bit, and the extended-precision checker within 5.6e-15 |
| P5 | **Not shown**; see below |
| P7 | Held. The backlog peaked at 959 of 1,024 MiB. The quiet producers were never refused, and were acknowledged within 543 ms |
| P8 | Held: at most 824 ms after a single fault. The goal of 200 ms was often missed |

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| None, after the warm-up | 126 | 193 |
| r processors of each group, 19 faults | 112 | **94** |
| r+1 of each group cut off | 80 | 60 |
| Source paused, without power, erased, destroyed or cut off | 184 | 198 |
| Source with a slow disk, delay, loss or 20 Mbit/s | 613 | 401 |
| Source cut off from one role | 259 | 92 |
| Sink paused, without power, erased, destroyed or cut off | 171 | 365 |
| Sink with a slow disk, delay, loss or 20 Mbit/s | 283 | 608 |
| Sink cut off from one role | 137 | 824 |
| Controller paused, without power, with an old disk or cut off | 540 | 460 |
| Controller with a slow disk, delay or loss | 548 | 504 |
| One full disk | 331 | 325 |
| A source and a sink cut off together, at 800,000 events/s | 698 | 386 |
| A source and the standby, at 1.2 million | 671 | 4,974 |
| Both sources, both sinks or two controllers without power | 12,620 | 14,629 |
| Every node without power, six times | 13,373 | 24,086 |
| Every disk full for 18 s | 14,920 | 14,911 |

In the gap of 24 s, the source that had kept its disk took about 17 s to start.

### A change was applied twice

During a one-way partition of a sink, the client hedged a freeze to the other sink, which committed it. The same
`change_token` entered the controllers' log again 7.4 s later, after 20 other changes. `ModelChanges` kept only 16 receipts, so
that entry undid an acknowledged unfreeze, and training stopped without an error. The first attempt had presumably waited for a TCP
retransmission. By reading the code, rollbacks and imports can repeat likewise; `expected_job_epoch` protects job updates.
Commit ce81a15 [fixes it](metadata-limits.md#repeated-changes). **This pass did not check that commit, or any other after 0063438.**

### The flood throttle

The first pass's collapse is mostly gone. The busy producers' worst acknowledgement latency beside quiet ones, in ms:

| Fault | First pass, runs 6 and 4 | Now, runs 6 and 4 |
| --- | --- | --- |
| Source: 20% loss | 535; 4,111 | 277; 148 |
| Source: 20 Mbit/s | 2,007; 2,318 | 1,079; 83 |
| Leader: 20% loss | 4,448; 2,914 | 522; 1,059 |
| Driving sink: 20% loss, run 4 only | 942 | 1,322, and 115,000 events/s in the worst second |

In the case of 1,079 ms, all producers failed over repeatedly, and the quiet ones waited as long. In that of 1,059 ms, the lossy leader
kept the leadership for 3.9 s. In that of 1,322 ms, the lossy sink became the driver again during its fault, and the quiet producers waited only 109 ms.

### P5

*Waiting* is the part of an output gap during which an acknowledged event had no result. Times are in ms.

| Run | Faults above 50 ms | Longest gap, and waiting | The same without a fault |
| --- | --- | --- | --- |
| 6, busy producers only | 2 of 3 | 54, 47 | 26, 20 |
| 1, without model changes | 1 of 6 | 52, 38 | 52, 49 |
| 1, with model changes | 5 of 6 | 94, 60 | 60, 50 |
| 7, `coded` | 0 of 4 | 38, 21 | 43, 21 |

No gap above 50 ms could be attributed to the processors. None began at a fault's onset, and each overlapped a pause of the
acknowledgements, which need no processor. The gap of 94 ms was at one subscriber only, during a stall of the clients' machine. Of six
waits above 50 ms, five began after the fault had been lifted, and the other overlapped a stall of the checker. But six gaps began 0.6 to 1 s after
a fault or its end, which is unexplained, and run 6 exceeded its control.

### Not checked

The first pass's list, except the replacement of a source's machine. The checker does not use `produce` and `consume` beyond run 8, deletes
only one subscription, before any fault, and has no limit on latency or throughput.
