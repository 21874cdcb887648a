# The figures of 0.5.0 on one machine

[The benchmarks](../docs/benchmarks.md) have the latencies and commands. This entry compares them with what was required, and adds the CPU time of each role.
The runs used acde36b6, 7401ff1d and 96630349, which have the same product code, on three 32-vCPU AMD EPYC virtual machines with ext4. No result was wrong or refused. The misses were not profiled again; [highest-rate.md](highest-rate.md) has the last profiles.

| Figure | Required | Measured | Outcome |
| --- | --- | --- | --- |
| Nodes' CPU time at 1.5 million/s, relative to 0.4.0 | 0.6 | 0.64 at label share 0.02. At 1.0 it is 0.51, but 0.61 without the runs with steal | Missed |
| The same at 6 million/s | 0.6 | 0.70 and 0.67 | Missed |
| Median at 1.5 million/s | No higher than 0.4.0's 18 ms | 16 ms | Met |
| Highest rate with a p99.9 within 200 ms | 9.6 million, for 10 minutes | 7 million for 10 minutes; 8 million for 12 s in one run of two | Missed |
| The same for `gaussian` | 80% of the disk's roofline | 56% of 6.25 million/s. No higher rate was run; an [earlier overload](highest-rate.md#goal) delivered 3.7 million | Missed |
| Recovery from a pause of all processors | 5 s | 4.6 and 5.5 s | Met in one run of two |
| Longest gap (P5) | 50 ms | 88 ms in the 10 minutes, without steal. Its time and cause were not recorded | Missed |
| Stalled nodes | [16 ratios](#stalled-nodes) | 13 | Three tails missed |
| A source's kill directly after the other's restart | 200 ms | 117 to 145 ms in four kills | Met |
| A source's kill under 10,000 producers, p99.9 | 200 ms | 293 ms | Missed |
| Kafka to Kafka at 500,000/s, p99.9 | 200 ms | [210, 274 and 453 ms](kafka-latency.md#a-broker-that-syncs-often) | Missed |

**Not run on this code:** 30 kills and restarts of processors, the bare gRPC echo, 1,000 subscribers, the timed rolling upgrade, Kafka plus Flink, and 0.1.0.
[earlier-benchmarks.md](earlier-benchmarks.md) compares earlier releases with the last two.

## CPU time of each role

`experiments/one-machine/measure-main-job`, in CPU seconds per million events. A cell has three runs, and the builds alternated. This machine lacks AVX-512.

| Million events/s, label share | Build | Controllers | Processors | Sinks | Sources | `bench` | Delivered, million/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.5, 0.02 | 0.4.0 | 0.53; 0.66; 0.53 | 1.31; 1.47; 1.25 | 1.01; 1.19; 0.99 | 1.49; 1.72; 1.45 | 1.07; 1.19; 1.02 | All |
| | acde36b6 | 0.27; 0.26; 0.26 | 0.79; 0.77; 0.79 | 0.67; 0.63; 0.64 | 1.12; 1.08; 1.09 | 0.95; 0.94; 0.96 | All |
| 1.5, 1.0 | 0.4.0 | 0.64; 0.62; 0.54 | 1.52; 1.50; 1.28 | 1.18; 1.23; 0.95 | 1.87; 1.89; 1.58 | 1.28; 1.33; 1.09 | All |
| | acde36b6 | 0.24; 0.24; 0.34 | 0.65; 0.68; 0.84 | 0.55; 0.58; 0.79 | 1.16; 1.17; 1.50 | 0.95; 0.93; 1.23 | All |
| 6, 0.02 | 0.4.0 | 0.16; 0.17; 0.23 | 1.03; 1.04; 0.92 | 0.67; 0.69; 0.66 | 0.99; 1.03; 1.13 | 0.97; 0.90; 1.02 | 5.65; 5.19; 5.99 |
| | acde36b6 | 0.10; 0.08; 0.09 | 0.56; 0.48; 0.74 | 0.44; 0.35; 0.57 | 0.95; 0.81; 0.94 | 0.93; 0.80; 0.91 | 5.99; 5.99; 5.49 |
| 6, 1.0 | 0.4.0 | 0.22; 0.21; 0.24 | 0.81; 0.87; 0.81 | 0.68; 0.76; 0.66 | 1.24; 1.19; 1.24 | 1.05; 0.88; 1.00 | 5.81; 4.43; 5.99 |
| | acde36b6 | 0.09; 0.09; 0.09 | 0.47; 0.46; 0.60 | 0.40; 0.38; 0.56 | 1.02; 0.99; 1.00 | 0.85; 0.83; 0.91 | 5.99; 5.99; 5.89 |

A busy host raises the CPU time of either build by up to a third. At 6 million/s and label share 0.02, the one run of each build without steal gives a ratio of 0.59.
**A cluster of 400 processors starts more slowly:** in 51 to 54 s instead of 30 to 39, and in 79 s with TLS.

## Stalled nodes

`experiments/event-path/measure-stalls SEED 0.02 1.0` at 7401ff1d. A cell has the ratios to 0.4.0 of the median and the p99.9, each the middle of three seeds.

| | None | Four sources | Every source | All nodes | Nodes' CPU time | 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Required | 0.65 / 0.8 | 0.6 / 0.6 | 0.7 / 0.7 | 0.7 / 0.7 | | |
| Label share 0.02 | 0.39 / 0.45 | 0.32 / 0.19 | 0.37 / 0.64 | 0.50 / **0.71** | 6.70; 6.62; 6.61 | 7.38; 6.47; 6.48 |
| Label share 1.0 | 0.42 / 0.46 | 0.36 / 0.24 | 0.41 / **0.72** | 0.52 / **0.77** | 6.66; 6.65; 6.66 | 7.68; 7.16; 7.17 |

At label share 1.0, 0.4.0 used `handoff` and the new build `lookahead`. [early-dispatch.md](early-dispatch.md#what-the-tail-consists-of) explains the remaining tail.

## Replaced figures

[cheap-messages.md](cheap-messages.md), [early-dispatch.md](early-dispatch.md#against-040) and [small-requests.md](small-requests.md) have the runs of earlier builds of this release.
Two more, at dd03dbfa or later: TLS at 6 million/s had 36 / 65 ms and a gap of 27, and 12 s of 9.6 million/s without steal delivered 8.2 million, at a p99.9 of 2,249 ms and a gap of 115.
