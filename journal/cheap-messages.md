# A cheaper event path

## Goal

Release 0.4.0 (b5c4f279) took 4.1 CPU seconds per million events at 1.5 million events/s and 2.8 at 6 million, and arithmetic was 13% of that.
The goal was 40% less at both rates, and 1.6 times the highest rate. A skeleton of the same path in Java suggests a floor of about 1.15.

**The nodes took 0.62 and 0.68 of that time, so both required ratios of 0.6 are missed.** [A later build](#with-early-dispatch) has 0.66 at 1.5 million.

| Figure | 0.4.0 | Required | Goal | Measured | Outcome |
| --- | --- | --- | --- | --- | --- |
| Nodes' CPU time at 6 million/s, relative | 1 | 0.6 | 0.5 | 0.68 | Missed |
| The same at 1.5 million/s | 1 | 0.6 | 0.4 | 0.62 | Missed |
| The same at label share 1.0, with 100 processors | 1 | 0.6 | 0.4 | 0.65 | Missed |
| Median at 1.5 million/s | 17.0 ms | No higher | 10 ms | 15.7 ms | Met, but not the goal |
| Highest rate with a p99.9 within 200 ms | 6 million | 9.6 million, for 10 minutes | 12 million | 8 million for 25 s, in one run of two | Missed |
| The same for `gaussian` | Under 3 million | 80% of the disk's roofline | | 3.5 million for 15 s, which is 62% | Missed |
| Recovery from a pause of all processors for 2.5 s, at 6 million/s | Over 11 s | 5 s | 3 s | 4.9 s; 10.6 s with a steal of 3.1 | Met in one run of two |
| Longest gap in 30 kills and restarts, and in 30 minutes of `chaos` | 28; 68 ms | 50 ms | | 47 ms in 32 kills and restarts: one run of e241bd82 with 20 processors, at 1.5 million/s and a steal of 2.2 | Met in that run; `chaos` was not run |

A run of 10 minutes, 0.4.0 at 6 million/s with label share 1.0, and a round against Kafka plus Flink were not measured either.

## Method

`experiments/event-path/measure` on an otherwise idle 32-core machine (AMD EPYC, virtual), with a new cluster for each run: 400 processors, 2 of every group paused, `freight` rows, unique ids, 40 s of warm-up.
CPU times are ns per event, and steal is the mean number of cores that the host withheld. No run below had a wrong result.

## Against 0.4.0

`--rate RATE --duration 25 --label-share 0.02`. The builds alternated, and so did the rates of the pairs. No event was refused.

| Million events/s | Build | Controllers | Processors | Sinks | Sources | Nodes | Ratio | `bench` | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.5 | 0.4.0 | 515 | 1,298 | 963 | 1,474 | 4,250 | | 1,003 | 17.4 | 30 | 36 | 19 | 0.01 |
| | 6e03cac5 | 249 | 727 | 577 | 1,007 | 2,561 | 0.603 | 860 | 15.5 | 27 | 40 | 17 | 0.00 |
| | 0.4.0 | 510 | 1,225 | 959 | 1,449 | 4,143 | | 961 | 17.0 | 66 | 86 | 58 | 0.01 |
| | 6e03cac5 | 254 | 744 | 582 | 1,009 | 2,589 | 0.625 | 879 | 15.7 | 26 | 32 | 19 | 0.00 |
| | 0.4.0 | 503 | 1,198 | 925 | 1,407 | 4,033 | | 971 | 17.0 | 28 | 36 | 20 | 0.01 |
| | 6e03cac5 | 258 | 740 | 600 | 1,038 | 2,635 | 0.653 | 893 | 16.0 | 27 | 33 | 21 | 0.00 |
| 6 | 0.4.0 | 245 | 760 | 593 | 1,106 | 2,704 | | 972 | 28.4 | 60 | 72 | 30 | 0.09 |
| | 6e03cac5 | 93 | 502 | 410 | 879 | 1,885 | 0.697 | 889 | 31.9 | 74 | 93 | 48 | 0.02 |
| | 0.4.0 | 248 | 774 | 623 | 1,144 | 2,789 | | 997 | 32.9 | 66 | 87 | 32 | 0.35 |
| | 6e03cac5 | 86 | 474 | 380 | 818 | 1,758 | 0.630 | 836 | 29.8 | 62 | 74 | 24 | 0.01 |
| | 0.4.0 | 176 | 969 | 715 | 1,115 | 2,975 | | 963 | 4,497 | 6,664 | 6,717 | 73 | 2.16 |
| | 6e03cac5 | 94 | 503 | 420 | 879 | 1,896 | 0.637 | 868 | 32.0 | 77 | 100 | 28 | 0.02 |

The ratios of the medians are 0.62 and 0.68. At 6 million/s the steal favoured the new build: 0.4.0 delivered only 5.7 million/s in its third run, and the one pair without notable steal has 0.70.

**What did not improve.** The latency at 6 million/s is no lower. Against 0.4.0's first two runs, the median commit fell from 5.6 and 7.7 ms to 2.9 to 3.5, but the queue rose from 3.2 to 4.8, and storing from 5.8 and 6.6 to 6.8 to 7.7.
That fits the [larger runs](source-path.md#per-run). A whole measurement also took 123 to 130 s instead of 104 to 116, with the same 65 s of load. The processors' [more expensive start](processor-kernels.md#what-it-costs) is the likely cause; the start was not timed alone.

### With early dispatch

The same command at 1.5 million/s, after the work on dispatch, many clients and large models. Two sources do not dispatch early. The builds alternated, and no event was refused.

| Build | Controllers | Processors | Sinks | Sources | Nodes | Ratio | `bench` | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 504 | 1,142 | 921 | 1,410 | 3,978 | | 953 | 17.0 | 28 | 34 | 17 | 0.01 |
| 24b01268 | 272 | 756 | 631 | 1,113 | 2,772 | 0.697 | 904 | 16.4 | 55 | 76 | **61** | 0.00 |
| 0.4.0 | 542 | 1,179 | 987 | 1,493 | 4,200 | | 999 | 17.7 | 29 | 34 | 17 | 0.01 |
| 24b01268 | 272 | 759 | 630 | 1,078 | 2,738 | 0.652 | 910 | 16.4 | 28 | 32 | 20 | 0.01 |
| 0.4.0 | 670 | 1,425 | 1,193 | 1,755 | 5,043 | | 1,145 | 19.6 | 33 | 42 | 18 | 0.01 |
| 24b01268 | 328 | 901 | 785 | 1,322 | 3,336 | 0.662 | 1,079 | 18.6 | 33 | 44 | 19 | 0.01 |

**The ratio of the medians is now 0.66 instead of 0.62.** The two new builds were not compared on one machine, so that is not a measured regression. In the run with the gap of 61 ms, the p99.9 of `store` was 26 ms instead of 7, which suggests the disk.

### Label share 1.0

`--rate 1500000 --label-share 1.0 --processors 100 --warm-up 30 --duration 15`, with the builds alternating. The ratio of the medians is 0.65.

| Build | Controllers | Processors | Sinks | Sources | Nodes | Ratio | `bench` | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 631 | 1,225 | 1,179 | 1,900 | 4,935 | | 1,124 | 20.0 | 50 | 62 | 20 | 0.06 |
| 06b0c68a | 298 | 699 | 704 | 1,307 | 3,008 | 0.610 | 961 | 17.4 | 29 | 33 | 16 | 0.01 |
| 0.4.0 | 532 | 1,056 | 997 | 1,665 | 4,250 | | 999 | 18.4 | 31 | 38 | 17 | 0.01 |
| 06b0c68a | 270 | 641 | 635 | 1,226 | 2,772 | 0.652 | 886 | 16.8 | 28 | 34 | 17 | 0.00 |
| 0.4.0 | 515 | 1,025 | 954 | 1,620 | 4,115 | | 948 | 17.8 | 30 | 37 | 18 | 0.00 |
| 06b0c68a | 257 | 619 | 598 | 1,160 | 2,634 | 0.640 | 856 | 16.4 | 26 | 31 | 16 | 0.00 |

## Other loads

One run each at 06b0c68a, all on one machine except the second at 8 million/s. Runs with 400 processors lasted 25 s. Those with 100 lasted 15 s, after 30 s of warm-up. The label share is 0.02 unless stated.

| Million events/s | Options | Processor count | Controllers | Processors | Sinks | Sources | Nodes | `bench` | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | | 400 | 91 | 511 | 429 | 865 | 1,896 | 906 | 34.4 | 69 | 87 | 28 | 0.15 |
| 8 | | 400 | 75 | 411 | 648 | 678 | 1,811 | 665 | **Refusals** | | | 81 | 1.68 |
| 8 | | 400 | 90 | 506 | 422 | 852 | 1,869 | 890 | 33.4 | 75 | 85 | 34 | 0.03 |
| 6 | `--label-share 1.0` | 400 | 90 | 494 | 403 | 1,024 | 2,011 | 868 | 34.4 | 58 | 69 | 28 | 0.02 |
| 1.5 | `--tls` | 400 | 284 | 931 | 716 | 1,291 | 3,222 | 1,073 | 17.6 | 109 | 136 | **90** | 0.00 |
| 6 | `--tls` | 400 | 94 | 524 | 730 | 916 | 2,264 | 913 | **2,734** | 4,829 | 4,841 | 45 | 1.04 |
| 3 | `--data gaussian` | 100 | 190 | 917 | 766 | 1,716 | 3,590 | 1,124 | 38.4 | 96 | 109 | 41 | 0.02 |
| 3.5 | `--data gaussian --disk-roofline` | 100 | 168 | 941 | 782 | 1,746 | 3,637 | 1,111 | 54.0 | 136 | 145 | 41 | 0.05 |
| 1.5 | `--fault kill --fault-node sink-0 --fault-count 2 --fault-at 5` | 100 | 267 | 688 | 529 | 1,127 | 2,610 | 975 | 16.0 | 44 | 54 | 38 | 0.00 |
| 1.5 | The same, and `--hashed` | 100 | 273 | 720 | 886 | 1,152 | 3,031 | 1,261 | 19.9 | 51 | 61 | 34 | 0.00 |
| 6 | `--pause-all 2.5 --fault-at 5`: recovery in **10.6 s** | 400 | 92 | 651 | 527 | 975 | 2,245 | 981 | 285 | 3,342 | 3,363 | 2,372 | 3.11 |
| 6 | The same: recovery in 4.9 s | 400 | 86 | 568 | 445 | 914 | 2,013 | 910 | 33.4 | 2,650 | 2,658 | 2,482 | 0.04 |

- **In the first run at 8 million/s the output fell to 3.8 million/s**, about half of what the same machine sustained, and 126 million events were refused. No other run had a refusal. The steal may have started the overload, but does not explain that loss of capacity. No profile was taken.
  The sinks were unusually expensive in this run and in the other with a long backlog, that with TLS. They sync results while the subscriber lags, so that is the first thing to check.
- **TLS** took about a quarter more CPU time at 1.5 million/s than the runs without it on another machine, where `bench` was also a fifth cheaper. The gap of 90 ms exceeds P5's 50; the p99.9 of storing was 57 ms instead of 6 to 8.
  At 6 million/s the run delivered 6.8 million/s, so it was draining a backlog from its warm-up.
- **The disk's roofline** was 2.0 GB/s, or 5.66 million `gaussian` events/s.

## Steps

One run each, on different machines of the same type, so differences of about 5% are noise. Each build has several changes.

| Build | Million events/s | Controllers | Processors | Sinks | Sources | Nodes | Note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1273ace9, before the changes | 1.5 | 550 | 1,280 | 1,020 | 1,540 | 4,390 | |
| 70b42fd9 | 1.5 | 337 | 1,293 | 850 | 1,387 | 3,868 | Median 19 ms, some steal |
| 98002cca | 1.5 | 285 | 827 | 660 | 1,154 | 2,926 | Median 16.2 ms |
| 1273ace9 | 6 | 200 | 820 | 620 | 1,080 | 2,720 | Steal 1.6 |
| 70b42fd9 | 6 | 124 | 622 | 468 | 960 | 2,175 | Median 25 ms, p99.9 59 |
| 98002cca | 6 | 135 | 540 | 454 | 955 | 2,084 | Steal 1.8 |
| 98002cca, label share 1.0 | 6 | | | | | 2,161 | Median 23 ms, p99.9 52 |
| 98002cca | 9.6 offered | 69 | 564 | 475 | 810 | 1,918 | 8.9 delivered on saturated cores; `bench` took 877 |
| 98002cca, `gaussian` | 4 offered | | 994 | 897 | 1,886 | | 3.9 delivered |

After a pause of all processors for 2.5 s at 6 million/s, 70b42fd9 recovered in 7.0 s with `handoff` and no steal, and never with `lookahead` and a steal of 1.2. 98002cca did not recover in 15 s, with a steal of 4.5.

Each change has its own entry, with its gain alone where that was measured:

| Role | Entries |
| --- | --- |
| All | [The role's own loop](role-loop.md), [fewer messages without events](control-traffic.md), [the order's spans](order-spans.md), [ZGC stays](collectors.md) |
| Sources | [Work per request and per run](source-path.md), [the stream index](stream-index.md), [heartbeats on demand](on-demand-heartbeats.md), [weights](source-weights.md) |
| Processors | [Vector kernels](processor-kernels.md), [idle and spare processors](spare-processors.md) |
| Sinks | [Runs in scoring](run-bookkeeping.md), [one training pair](training-pair.md) |

## A profile of an overload

9.6 million events/s were offered to e241bd82 with 80 processors, on 32 cores of which the host withheld 5. It delivered 6.0 million. The sources took 43% of the nodes' time, the sinks 26% and the processors 26%.
TCP took 17% of it, wake-ups 8%, and copies and checksums 11%. The sinks' disk threads had 4% of their samples, so this run does not show the cause of the halved output at 8 million.

## What remains

[A later entry](highest-rate.md) follows these up.
The figures for roles come from the runs above. The others come from the profiles of the linked entries, which were taken on a shared machine before the last changes.

- **Sources** are 47% of the nodes' time at 6 million/s, and fell least: to 0.79, against 0.65 for processors, 0.66 for sinks and 0.38 for controllers. [Their workers](source-path.md#what-limits-one-source), which encode the pieces and write them to the sockets, take about half of it.
- **Fixed costs.** An event costs 700 ns more at 1.5 million/s than at 6. A run caused [104 context switches](role-loop.md#results) against a floor of about 60, and a sink [polls after every reply](role-loop.md#next).
- **Raw frames in pooled buffers** were [not built](role-loop.md#not-built), because the profile bounds their gain at 4.5%.
- **The highest rate** is also limited by `bench`, which takes 870 ns per event on the same cores, as much as the sources. [Packing](processor-kernels.md#left) is still scalar.
- **The median** of 15.7 ms has 4.9 ms in the queue, 2.3 in storing, 2.3 in processing and 1.7 in the commit.
- **Overload.** The output must not fall below the sustainable rate, as it did [at 8 million/s](#other-loads).
- **Recovery.** An overloaded holder's runs are [dispatched twice](run-bookkeeping.md#open).
