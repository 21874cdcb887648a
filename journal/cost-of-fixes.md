# The cost of the correctness fixes

The fixes after `b1ccc64b` changed the event path, most of all [the sources' parts of the credit](bugs/latency/overload-with-many-sources.md).
That change had lowered the output of 4 sources on 4 saturated cores by a third to a half, so these runs decided whether it stays.

**It stays.** On 32 cores the output under an overload did not fall: the median was 6.45 million events/s, against 6.26 before.
The main job was slower in two of three runs, but not in a later comparison that includes the same fixes. The loss on 4 cores is [partly fixed](bugs/latency/overload-without-spare-cpu.md).

## Method

One otherwise idle virtual machine with 32 cores (AMD EPYC) on a shared host. The two commits ran alternately, three times each, on new clusters.
`measure.sh` was changed to print `output_events_per_second` too. Each cell lists the three runs in order. No result was wrong, and only the overload had refusals.

```sh
experiments/one-machine/measure.sh freight '--processors 400' \
  '--rate 1500000 --label-share 0.02 --duration 20 --fault pause'
experiments/one-machine/measure.sh freight '--processors 40 --sources 4' \
  '--rate 4000000 --warm-up 14 --duration 8 --fault none' \
  '--rate 60000000 --warm-up-rate 4000000 --warm-up 3 --duration 10 --fault none'
```

CPU time is in seconds per million events. The comparison covers every commit between the two, not the change of the credit alone.

## The main job: 400 processors, 1.5 million events/s

| Figure | `b1ccc64b` | `91e53cdc` |
| --- | --- | --- |
| Output, million events/s | 1.50, 1.50, 1.50 | 1.50, 1.50, 1.50 |
| p50, ms | 17, 17, 17 | 17, 20, 18 |
| p99.9, ms | 30, 29, 29 | 29, 34, 34 |
| Maximum, ms | 36, 39, 34 | 36, 42, 45 |
| Longest gap, ms | 18, 15, 18 | 18, 17, 22 |
| Gap at the failure, ms | 17, 14, 16 | 17, 15, 18 |
| Gap at the rejoin, ms | 14, 15, 18 | 18, 17, 22 |
| CPU of the nodes | 4.09, 4.12, 4.22 | 4.07, 5.10, 4.76 |
| CPU of controllers | 0.49, 0.51, 0.51 | 0.49, 0.63, 0.59 |
| CPU of processors | 1.23, 1.21, 1.25 | 1.25, 1.51, 1.42 |
| CPU of sinks | 0.93, 0.95, 0.97 | 0.93, 1.20, 1.12 |
| CPU of sources | 1.44, 1.45, 1.49 | 1.40, 1.76, 1.63 |
| CPU of `bench` | 0.67, 0.67, 0.68 | 0.62, 0.78, 0.75 |
| Hedged micro-batches | 0, 0, 62 | 0, 0, 0 |
| Cluster start, s | 52, 31, 33 | 32, 35, 35 |
| Steal, cores | 0.01, 0.01, 0.01 | 0.01, 0.02, 0.00 |

The medians of p99.9 (+17%) and of the nodes' CPU time (+16%) lie outside the earlier commit's range. In the two slower runs every role and `bench` itself
took 14 to 29% more CPU time than in the first, which equals the earlier commit. That suggests a slower host, but steal does not show it, so a real cost is not excluded.

An earlier comparison, with the same load for 30 s:

| Figure | `b1ccc64b` | `6d68273c` |
| --- | --- | --- |
| p50, ms | 17, 16, 17 | 17, 17, 17 |
| p99.9, ms | 31, 28, 30 | 30, 31, 29 |
| Longest gap, ms | 18, 15, 18 | 19, 21, 19 |
| CPU of the nodes | 4.28, 3.99, 4.26 | 4.22, 4.09, 4.07 |
| Hedged micro-batches | 0, 0, 0 | 76, 0, 82 |

Those hedges are unexplained, and occur under both commits.

A later comparison, for 20 s, shows no cost beyond the spread of the runs:

| Figure | `b1ccc64b` | `0dacc791` |
| --- | --- | --- |
| p50, ms | 18, 17, 17 | 18, 18, 17 |
| p99.9, ms | 33, 33, 68 | 32, 30, 31 |
| Longest gap, ms | 19, 23, 47 | 19, 17, 18 |
| CPU of the nodes | 4.60, 4.37, 4.35 | 4.75, 4.41, 4.20 |
| Hedged micro-batches | 0, 275, 0 | 0, 110, 121 |

In the next one, each run took slightly more CPU time than any run of the earlier commit:

| Figure | `b1ccc64b` | `18480483` |
| --- | --- | --- |
| p50, ms | 18, 18, 17 | 18, 18, 18 |
| p99.9, ms | 31, 31, 53 | 33, 30, 32 |
| CPU of the nodes | 4.46, 4.44, 4.11 | 4.60, 4.50, 4.50 |

With the deferred runs and the growing responses, but before requests had an `owner_token`:

| Figure | `b1ccc64b` | `566ef4b0` |
| --- | --- | --- |
| p50, ms | 18, 16, 17 | 18, 17, 17 |
| p99.9, ms | 33, 28, 32 | 30, 29, 29 |
| Longest gap, ms | 22, 20, 18 | 17, 17, 19 |
| CPU of the nodes | 4.30, 4.01, 4.13 | 4.42, 4.06, 4.07 |

With the owner tokens and the credit after a sink's pause. Every run of the later commit was slower, and only those runs had much steal time, so this comparison neither shows nor excludes a cost:

| Figure | `b1ccc64b` | `feea7e49` |
| --- | --- | --- |
| p50, ms | 18, 18, 18 | 20, 25, 20 |
| p99.9, ms | 32, 35, 32 | 66, 394, 180 |
| Longest gap, ms | 17, 18, 18 | 21, 96, 47 |
| CPU of the nodes | 4.79, 4.66, 4.39 | 4.86, 5.48, 5.09 |
| Steal, cores | 0.07, 0.06, 0.02 | 1.15, 4.21, 3.22 |

The same fixes and later ones, with at most 0.05 cores of steal time. The later commit ran first, and its gap of 70 ms was outside the fault:

| Figure | `b1ccc64b` | `5d5538f2` |
| --- | --- | --- |
| p50, ms | 19, 19, 18 | 18, 18, 18 |
| p99.9, ms | 32, 32, 30 | 30, 29, 78 |
| Longest gap, ms | 17, 19, 18 | 16, 16, 70 |
| CPU of the nodes | 4.64, 4.70, 4.41 | 4.51, 4.41, 4.61 |

The last comparison before 0.4.0, with at most 0.02 cores of steal time, shows no cost in latency or CPU time. Only the later commit hedged:

| Figure | `b1ccc64b` | `9571d8b3` |
| --- | --- | --- |
| p50, ms | 17, 16, 17 | 17, 17, 17 |
| p99.9, ms | 30, 29, 29 | 32, 29, 29 |
| Longest gap, ms | 18, 16, 17 | 17, 18, 19 |
| CPU of the nodes | 4.27, 4.08, 4.30 | 4.26, 4.11, 4.19 |
| Hedged micro-batches | 0, 0, 0 | 12, 39, 16 |

## 4 sources and 40 processors, 4 million events/s

| Figure | `b1ccc64b` | `91e53cdc` |
| --- | --- | --- |
| Output, million events/s | 4.00, 3.99, 4.00 | 4.00, 4.00, 4.00 |
| p50, ms | 33, 31, 45 | 31, 36, 33 |
| p99.9, ms | 54, 47, 74 | 48, 58, 51 |
| Maximum, ms | 58, 52, 86 | 54, 69, 57 |
| Longest gap, ms | 21, 23, 22 | 18, 22, 24 |
| CPU of the nodes | 3.23, 2.99, 3.68 | 3.00, 3.41, 3.20 |
| CPU of `bench` | 0.55, 0.51, 0.63 | 0.49, 0.56, 0.54 |
| Hedged micro-batches | 59, 32, 0 | 18, 13, 21 |
| Steal, cores | 0.08, 0.01, 4.54 | 0.01, 0.02, 0.01 |

## The same cluster, 60 million events/s offered

| Figure | `b1ccc64b` | `91e53cdc` |
| --- | --- | --- |
| Output within the duration, million events/s | 6.26, 6.95, 5.60 | 6.75, 6.45, 6.30 |
| `events_per_second`, millions | 7.04, 7.39, 6.25 | 7.54, 7.15, 7.00 |
| Longest gap, ms | 66, 56, 34 | 54, 66, 60 |
| CPU of the nodes | 2.85, 2.76, 3.05 | 2.83, 2.97, 3.04 |
| CPU of `bench` | 0.51, 0.51, 0.54 | 0.53, 0.57, 0.58 |
| Hedged micro-batches | 76, 0, 198 | 54, 147, 47 |
| `refused_count`, millions | 437, 428, 453 | 426, 431, 436 |
| Steal, cores | 0.17, 0.18, 0.88 | 0.06, 0.10, 0.08 |

The host withheld CPU time from the third run of `b1ccc64b`. Against the mean of its other two runs, 6.60, the later commit's mean of 6.50 is 2% lower.

## The exact rules, lost input, zones and the cluster version

Three alternating runs on an otherwise idle 32-vCPU AMD EPYC virtual machine, at label share 0.02, with `freight` rows. No result was wrong.

```sh
ecstream bench --processors 400 --rate 1500000 --warm-up 25 --duration 30 --fault pause --unique-ids
```

| Figure | `b5c4f279` | `7c801d85` |
| --- | --- | --- |
| CPU of the nodes | 4.24, 4.02, 4.13 | 4.31, 4.04, 4.17 |
| Median, ms | 17.5, 16.8, 16.8 | 17.6, 16.8, 17.5 |
| p99.9, ms | 30, 29, 64 | 112, 31, 30 |
| Longest gap, ms | 15, 19, 54 | 58, 27, 20 |

The CPU time differs by 1%, within the range of the runs. Each commit had one run with a gap above the 50 ms of P5, whose cause was not examined.
