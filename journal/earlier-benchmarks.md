# Earlier benchmarks

The figures of release 0.2.0, with `gaussian` rows, and of the first packed data path (4f7202e) where a
row names `freight` or packed rows. [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.

## Method

- **Latency** runs from an event's scheduled send time to its result at the subscriber. A refused
  event is infinitely late. A **gap** is the longest pause of the output.
- **Hardware:** an otherwise idle 32-vCPU AMD EPYC virtual machine with 125 GB of memory, ext4 on one
  virtual disk, and Temurin 25. Every node is a process on it, as is the load generator. The disk's
  throughput varies by a factor of two; `--disk-roofline` measures it.
- **Unless stated:** 40 processors, 8+2, 40 features, label share 0.02, default settings.
- **Commits:** the code of 0.2.0 for "Main job" and the rows at 3 million events/s; `ec6aad5` for
  "Width"; `b6794a3` for the rest, where a stall of the load generator at each fault adds about
  20 ms to the latency tail.
- **Under overload**, the printed rates are lower bounds: their time includes the warm-up's backlog.
- **A cell lists every run**, in order, and compared settings alternate. Outside "Main job", a run
  measures 3 to 22 s after a warm-up, so its rate is not a sustained figure.

```sh
ecstream bench --processors 40 --rate 1500000 --warm-up 10 --duration 5 --fault pause
```

The tables give the options that differ. Most series reuse one cluster, through `--config`.

## Packed rows on one machine

400 processors, 3 million events/s, and 80 processors killed during a run of 10 to 12 s, after a warm-up.
The `gaussian` runs alternated with the build before packing (e0dfd5c).

| Data | Build | Label share | p50, ms | p99.9, ms | Gap, ms | Nodes' CPU seconds per million events |
| --- | --- | --- | --- | --- | --- | --- |
| `freight` | 4f7202e | 1.0 | 38 | 73 | 40 | 5.8 |
| `gaussian` | 4f7202e | 0.02 | 681, 461 | 1,352, 887 | 270, 69 | 7.8, 7.6 |
| `gaussian` | before packing | 0.02 | 246, 49 | 686, 109 | 29, 33 | 6.6, 6.3 |

**`gaussian` rows cost about 20% more CPU than before packing**, so this rate now misses 200 ms with a fault.
Without one, single runs of 8 s gave a p99.9 of 77 ms at 2.25 million `gaussian` events/s and 177 ms at
3 million; and of 66 ms at 3 million `freight` events/s and 1,064 ms at 4.5 million, of which 4.3 were delivered.

## Main job

400 processors, 8+2, synced to disk twice, with 2 processors of every group failing mid-run.

### Ten minutes at 3 million events/s

```sh
ecstream bench --processors 400 --rate 3000000 --duration 600 --label-share 0.02 \
  --fault kill --fault-at 200 --rejoin-at 400 --disk-roofline --timeline timeline.csv
```

Each run checked 1.89 billion results and made 6,000 serial updates a second. No processor exceeded
92 MB of resident memory.

| Label share, fault | p50, ms | p99.9, ms | Worst, ms | Gap before, during, after the fault, ms | Disk roofline, million events/s |
| --- | --- | --- | --- | --- | --- |
| 0.02, kill | 31 | **75** | 93 | 36, 42, 34 | 6.4 |
| 1.0, pause | 40 | **121** | 242 | 42, 45, 65 | 4.8 |
| 0.02, kill, on a slower disk | 35 | **failed**: 0.7% refused, then retried | 962 when delivered | 47, 50, 73 | 4.0 |

The disk is the bottleneck: this rate syncs 2.1 GB/s. The failed run fell behind for 12 s, unrelated
to its fault, with the delay before the acknowledgement. The last two runs, at `8e4f92f`, shared their
machine with occasional compile jobs. The plot shows the second.

![Median and maximum latency over ten minutes, through a pause of 80 processors](latency-timeline.png)

### Latency against rate

![Median and p99.9 latency from 0.5 to 3 million events per second](latency-rates.png)

One cluster, 12 to 30 s per row. `experiments/plots` has the scripts of both plots.

| Million events/s | Label share, fault | p50, ms | p99.9, ms | Gap at the failure, at the rejoin, ms |
| --- | --- | --- | --- | --- |
| 0.5 | 0.02, pause | 16 | 30 | 17, 13 |
| 1.0 | 0.02, pause | 18 | 40 | 27, 24 |
| 1.5 | 0.02, kill | 22 | 52 | 32, 31 |
| 1.5 | 1.0, pause | 24 | 46 | 20, 22 |
| 2.0 | 0.02, pause | 23 | 41 | 19, 16 |
| 2.5 | 0.02, pause | 30 | 60 | 38, 20 |
| 3.0 | 0.02, pause | 37 | 75 | 21, 41 |

4 million events/s overloaded the disk, which delivered 3.4 million. On tmpfs, which is **not
durable**, the cores are the limit. p99.9 in ms, with `--directory /dev/shm --fault pause`:

| Million events/s | Label share | One machine | Another, with 20% more CPU time per event |
| --- | --- | --- | --- |
| 4 | 0.02 | 49 (at `ec6aad5`), 48 | 69 |
| 4 | 1.0 | 69 (at `ec6aad5`), 129 | refusals |
| 5 | 0.02 | 190 (at `ec6aad5`) | refusals |

### Against 0.1.0

The releases alternate, each run on a new cluster, at label share 0.02:

| | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| 1.5 million/s, `--fault kill`, 24 s: p99.9, ms | 244, refusals, 264 | 47, 89, 64 |
| Gap at the kill, ms | 30, 901, 69 | 18, 24, 33 |
| Gap at the restart, ms | 26, 4,674, 16 | 21, 71, 24 |
| Nodes' CPU seconds per million events | 15.2, overloaded, 14.6 | 9.4, 10.3, 9.6 |
| Then 3 million/s, `--fault pause --warm-up 16`, 9 s: p99.9, ms | refusals in all three | refusals, 294, 126 |
| Delivered, million events/s | under 0.3 | 2.6, 3.0, 3.0 |

So 3 million events/s leaves little slack: after a ramp of only 8 s, two of three runs missed 200 ms,
with the delay before the acknowledgement.

### What these figures need

- **Warm JVMs.** 3 million events/s within 5 s of a cluster's start gave latencies of 2 to 5 s, for
  18 s or more. The default warm-up is 40 s at that rate.
- **Undisturbed cores.** On a machine whose host withheld 4 to 5 cores on average, no run held
  3 million events/s, and the p99.9 at 1.5 million was 37, 42, 131, 189, 220 ms and once refusals.
- **Idle cores.** With `--processors 400 --rate 1500000 --fault-at 1 --rejoin-at 2 --fault-period 5`, 12 kills of
  80 processors gave gaps of 19 to 28 ms (worst latency 65 ms), and their restarts 27 to 45 ms (96 ms).
  One of two 30-minute `chaos` runs on 8 cores failed on
  a gap of 53 ms at such a kill, and on nothing else.

## Faults

At 1.5 million events/s, with `--fault kill --rejoin-at 99`:

| Killed | Option | Gap, ms | Worst latency, ms |
| --- | --- | --- | --- |
| 2 processors of every group | | 20, 18, 17 | 68, 69, 75 |
| 3 processors of every group | `--fault-count 3` | 25, 28, 24 | 66, 68, 86 |

Before the faults, the gap was 11 to 17 ms. With `freight` at label share 1.0, and the node resumed or
restarted after 1.5 s, the p99.9 of 40 s with all six faults was 159, 162 and 176 ms. Worst latency, ms:

| Node | `--fault-node` | Killed | Paused |
| --- | --- | --- | --- |
| A source | `source-0` | 149, 143, 163 | 145, 138, 144 |
| The driving sink | `driving-sink` | 127, 156, 124 | 176, 181, 203 |
| The leading controller | `leading-controller` | 146, 154, 126 | 143, 141, 137 |

[The journal](hedging.md) has 3 paused processors of every group,
for each hedge delay.

## Codes side by side

At 1.5 million events/s, with `--fault pause`: 2 processors of every group, or 1 under 8+0.

| | Coded | Replicated | Uncoded, with replay | One process |
| --- | --- | --- | --- | --- |
| Options | `--code 8+2` | `--code 1+2 --processors 39` | `--code 8+0 --fault-count 1` | `--single-process` |
| p50, ms | 19, 21, 19 | 20, 20, 20 | 17, 19, 19 | 0.6, 0.6, 0.6 |
| p99.9, ms | 53, 58, 50 | 58, 90, 53 | 67, 60, 66 | 2.9, 3.5, 3.7 |
| Gap, ms | 15, 13, 21 | 20, 17, 16 | 32, 31, 25 | tolerates no fault |
| Nodes' CPU seconds per million events | 6.1, 6.5, 5.9 | 7.4, 7.6, 7.1 | 5.2, 5.8, 5.9 | 0.6, with the generator |
| Bytes between nodes per event | 901 | 1,451 | 766 | 0 |

At 3 million events/s, one run each:

| | Coded | Replicated | Uncoded, with replay |
| --- | --- | --- | --- |
| p99.9, ms | 63 | refusals | 68 |
| Gap, ms | 24 | 88 | 50 |
| Nodes' CPU seconds per million events | 4.7 | overloaded | 3.8 |

One process holds 10 million events/s, with a p99.9 of 61, 11 and 134 ms.

Coding beats replication: the same pause for 38% fewer bytes and 16% less CPU, and a higher rate.
It loses elsewhere:

- **Against uncoded replay**, it costs 18% more bytes and 10 to 23% more CPU, and shortens the gap
  by only 13 to 26 ms.
- **Against one process**, it reaches a third of the rate with ten times the CPU. That process has
  no network, no disk and no redundancy.

[Kafka plus Flink](../bench/peers/flink/README.md), on the same kind of machine, keeps p99.9 within
200 ms up to 1.0 million events/s with synced writes (2.0 million in its best run), so ecstream holds
3 times its median rate and 1.5 times its best. On tmpfs it holds 2.5 million (3.0 at best), against
4 to 5 million. The two were not run alternately. When its trainer fails, output pauses for 0.4 to
1.9 s. It needs less CPU: 3.6 to 4.1 s per million events.

## Width

One run each, unless a cell lists more.

### Processors

With `--rate 1000000 --fault pause`:

| `--processors` | p50, ms | p99.9, ms | Gap, ms | Nodes' CPU seconds per million events | Largest processor, MB resident |
| --- | --- | --- | --- | --- | --- |
| 40 | 16 | 27 | 16 | 7.6 | 91 |
| 400 | 18 | 34 | 18 | 9.0 | 90 |
| 1,000 | 17 | 29 | 16 | 10.1 | 95 |

### Features

| `--features` | Cluster, `--fault pause`: events/s (p99.9) | `--single-process`: events/s (p99.9) |
| --- | --- | --- |
| 1,000 | 120,000 (61 ms), the highest tried | 400,000 (5 ms); 600,000 (602 ms) |
| 4,096 | 22,000 (46 ms); 30,000 (279 ms) | 100,000 (10 ms) |

On one machine, the cluster is slower than one process at every width measured. It moves 0.7 to
1 GB of events a second whatever the width, and a linear model's arithmetic grows no faster than its
bytes.

### Other loads

| Load | Options | Result |
| --- | --- | --- |
| 10 events/s | `--rate 10` | Worst latency 26 ms on a new cluster, 18 ms in the next run, 13 ms after heavy load |
| 200 producers of single events | `--producers 200 --request-events 1` | p99.9 of 34 ms at 50,000 events/s, 64 ms at 100,000, 342 ms at 200,000 |
| All processors paused for 10 s at 1 million events/s | `--fault pause --fault-count 10 --fault-at 1 --rejoin-at 11` | No refusal. Caught up within 3 s, at up to 4.8 million results/s |
| Overload: 10 times the capacity scheduled for 3 s | `--rate 25000000` | The generator falls 13 s behind, so less is offered. 2.3 million refusals, and a gap of 150 ms. The next run, at 1.5 million events/s, has a p99.9 of 41 ms |
| `cluster resize` to 80 processors and back, at 1.5 million events/s | | Gap 41 ms, p99.9 58 ms. Growing takes 14 s, shrinking 4 s |
| `produce` to a newly started cluster of 20 processors, 2% labelled | `bench/csv/run.sh` | 12 million `freight` rows: 1.35 to 1.38 million events/s, and 1.65 to 1.8 million at the end. 4 million `gaussian` rows: 0.67 to 0.79 million |
| `consume --output` of the `freight` results | | 1.8 to 2.3 million results/s |
| `run` of 100 and of 336,776 flights | | 0.6 to 0.7 s and 1.7 to 1.8 s; without the ahead-of-time caches, up to 0.9 and 2.5 s |
| Python, 2 million events: `measure_throughput.py` | | `send`: 361,000 and 428,000 events/s from arrays, 388,000 and 469,000 from a frame. `poll`: 7.4 and 8.3 million/s |

## TLS

`--tls`, alternating with the coded column of [Codes side by side](#codes-side-by-side):

| | With TLS | Against plaintext |
| --- | --- | --- |
| Nodes' CPU seconds per million events, at 1.5 million/s | 8.3, 7.8, 8.2 | 31% more |
| p50, ms | 23, 23, 25 | 4 ms more |
| p99.9, ms | 62, 76, 62 | 13 ms more |
| Nodes' CPU seconds per million events, at 3 million/s | 6.5 | 37% more |
| p99.9 at 3 million events/s, ms | 194 | 131 ms more |
| Largest processor, MB resident | 106, 106, 105 | 15 MB more |
