# Earlier benchmarks

The figures of releases before 0.5.0, whose commits are in [releases.md](releases.md). [docs/benchmarks.md](../docs/benchmarks.md) has the current ones.
Those of 0.4.0 and 0.3.0 follow [its method](../docs/benchmarks.md#method) and its defaults.

## 0.4.0

### Long loads

One run each, with 2 processors of every group failing for a third of it:

| Data | Million events/s | Label share | Seconds | Fault | p50, ms | p99.9, ms | Worst, ms | Gap, ms | CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `freight` | 6 | 0.02 | 600 | kill | 25 | 66 | 155 | **72** | 2.6 |
| `freight` | 6 | 1.0 | 180 | pause | 29 | 165 | 225 | **52** | 2.7 |
| `gaussian` | 3 | 0.02 | 45 | pause | 35 | **304** | 325 | **57** | 5.0 |

```sh
ecstream bench --processors 400 --rate 6000000 --warm-up 40 --duration 600 --fault kill
```

[The journal](one-machine.md) has every run of that release, and its profiles.

### Faults of single nodes

After a power loss of every node, output resumed in 12.7 s with no result lost or repeated ([the journal](fault-matrix.md)).

**On one machine**, with 40 processors and two sources, `experiments/one-machine/fault-matrix.sh` gives each role four faults: pauses of 100 ms and of 2 s, stops of 50 ms in every 100, and a kill with a restart.
A cell has their worst latency and, in parentheses, their longest gap, in ms. Each row is one run of 115 s, with steal up to 0.14 and no refusal.

| Million events/s | Label share | No fault | A sink | The leading controller | A following one | A source |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 | 0.02 | 49 (20) | 121 (102) | 101 (44) | 56 (23) | 135 (77) |
| 1.5 | 1.0 | 39 (23) | 190 (159) | 71 (41) | 47 (19) | 133 (57) |
| 3 | 0.02 | 42 (16) | 98 (75) | 69 (40) | 49 (25) | 138 (63) |

**The leading controller** was measured on a noisier fleet, with three sources and one run per label share. Without a fault, the worst latencies were 239 and 479 ms, and the longest
output gaps 60 and 78 ms. In the first second of 26 faults of the [eight kinds](../docs/benchmarks.md#faults), the gap was 26 to 77 ms. The latency stayed within 200 ms in 21 of them, and reached 609 ms in an overload that had begun earlier.
[Its journal](consensus-core.md) has every kind of fault.

**Processor faults sometimes exceed the 50 ms of P5.** They did not on one machine with 20 processors: in 30 kills and restarts of 2 processors of every group, the gap was 10 to 21 ms after a kill and 13 to 28 after a restart
([command](fault-matrix.md#one-machine)). On separate machines, it was 23 to 62 ms after a kill and 29 to 55 after a restart,
against 36 without a fault; the kills came faster than the restarts, so more than 2 were briefly down. On a virtual machine of 8 cores, 21 minutes of `ecstream chaos --seed 1` exceeded the limit twice, with 54 and 68 ms.

### Against Kafka plus Flink

Two alternating rounds of `bench/peers/compare.sh`, with 8 s per rate, synced writes and no fault.
[The peer](../bench/peers/flink/README.md) uses lz4 on columnar records. Its "burst" is 3 s in which Kafka
rolls no log segment, which it cannot sustain.

| Million events/s | Peer: p99.9, ms | Its burst | ecstream | Peer: CPU | ecstream |
| --- | --- | --- | --- | --- | --- |
| 1.5 | 166, 192 | | | 4.5, 4.5 | |
| 2 | 209, 222 | | | 3.3, 3.2 | |
| 2.5 | 182, 233 | | | 2.6, 2.7 | |
| 3 | | 261, 169 | | | |
| 4.5 | | | 50, 53 | | 3.0, 2.9 |
| 6 | | | 69, 113 | | 2.9, 2.8 |
| 7 | | | 982, 332 | | 2.7, 2.6 |

The peer's highest rate within 200 ms was 2.5 million events/s in one round and 1.5 million in the other. ecstream held 6 million in both,
which is 2.4 and 4 times as much, and twice the peer's burst. Steal was at most 0.2.

## 0.3.0

### Against earlier releases

3 million events/s for 12 s, with `--warm-up 30 --fault pause`, each run on a new cluster. Earlier releases send every
row as float64, so their data does not matter.

| Release | p50, ms | p99.9, ms | Gap, ms | CPU |
| --- | --- | --- | --- | --- |
| 0.1.0 | overloaded | refusals in each run | 1,707; 5,929; 1,767 | |
| 0.2.0 | 44; 49; 2,517 | 82; 144; refusals | 29; 33; 43 | 5.1; 5.2; 5.7 |
| 0.3.0, `gaussian` | 59; 59; 64 | 118; 92; 137 | 30; 31; 43 | 5.4; 5.3; 5.4 |
| 0.3.0, `freight` | 41; 41; 39 | 68; 60; 66 | 33; 23; 28 | 3.2; 3.3; 3.2 |

The gain comes from packing. Rows that do not pack need as much CPU as under 0.2.0, and their median is about 13 ms longer.

### Codes side by side

40 processors, and runs of 9 s with `--fault pause`: 2 processors of every group, or 1 under 8+0.

| | Coded | Replicated | Uncoded, with replay | One process |
| --- | --- | --- | --- | --- |
| Options | `--code 8+2` | `--code 1+2 --processors 39` | `--code 8+0 --fault-count 1` | `--single-process` |
| p50, ms | 36, 33, 34 | 31, 32, 31 | 32, 34, 32 | 0.5, 0.5, 0.6 |
| p99.9, ms | 57, 53, 54 | 52, 49, 49 | 66, 64, 61 | 3.8, 1.6, 2.1 |
| Gap at the pause, ms | 24, 25, 30 | 19, 18, 23 | 41, 33, 39 | tolerates no fault |
| CPU | 4.9, 4.3, 4.5 | 4.4, 4.4, 4.4 | 3.6, 3.8, 3.5 | 0.3, with the generator |
| Bytes between nodes per event | 283 | 382 | 216 | 0 |

- **Against replication, coding wins only bytes:** 26% fewer. On packed rows it needs as much CPU, and is about 5 ms slower.
- **Against uncoded replay**, it costs 31% more bytes and 25% more CPU, and shortens the gap by about 11 ms.
- **One process** holds 10 million events/s, with a p99.9 of 5, 5 and 7 ms over 3 s. It has no network, no disk and
  no redundancy.

### Plans

1.5 million `freight` events/s on separate virtual machines, with 40 processors, 2 sources
and a round trip of 2 ms. One run of 8 s each:

| `--set plan=` | p99.9 in ms at label share 0.02 | At 1.0 | Busiest sink's input at 1.0 |
| --- | --- | --- | --- |
| `lookahead` | 113 | 611 | 154 MB/s |
| `handoff` | 91 | 83 | 51 MB/s |

Keep `auto`, which uses `lookahead` for the first and `handoff` for the second. `coded` waits for a round
trip per update, and delivered 6,000 events/s. [The journal](handoff.md) also has a round trip of 12 ms.

### Overload

`experiments/overload/measure` confines a cluster of 10 processors to 4 cores. One run, with 8 to 10 s per rate:

| Offered, million events/s | 0.6 | 0.7 | 0.8 | 0.9 | 1.6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Delivered | 0.60 | 0.68 | 0.62 | 0.77 | 0.76 | 0.84 |

The rates are offered to the client library, and requests that meet its full window are discarded. Latency was
within 200 ms again 5 s after the load fell to 0.3 million. Beside a flood of 8 million, a producer of 100
events/s was never refused and waited at most 168 ms, while the flood got 0.56 million. Other runs reached 372 ms
in a flood's first seconds. If the capacity falls suddenly below a steady load, a quiet producer
[waits longer](fairness.md#limits), for a few seconds.

### Clients and commands

20 processors. A command's rate includes the start of its JVM. [Kafka](../docs/reference/kafka.md#speed) has its own table.

| Million events/s | `freight` | `gaussian` |
| --- | --- | --- |
| `produce` of 16 million rows (8 million `gaussian`) to a new cluster | 1.1 | 0.89 |
| The same, to a warm cluster | 1.7 | |
| The same, from gzip | 0.68 | |
| Python `send` from arrays; from a frame | 1.47; 1.37 | 1.45; 1.29 |
| Python `poll` | 2.7 | 5.1 |

| Operation | Time |
| --- | --- |
| One event on a new, idle cluster, median | 14 to 16 ms at first, 12 ms after 200 events |
| Latency above 200 ms when 1.5 million events/s begin as `cluster start` of 400 processors returns | the first 2.8 s, with some refusals |
| `cluster start` of 20 processors; of 400 | 6.0 s; 33 to 46 s |
| `--version`; `subscription list` | 0.4 s; 0.6 s |
| `produce` of 100 rows | 0.9 s |
| `run` of 100 and of 336,776 flights | 0.6 to 0.7 s and 1.7 to 1.8 s |

## 0.2.0

With `gaussian` rows. A row that names `freight` or packed rows is from the first packed data path (4f7202e).

### Method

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

### Packed rows on one machine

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

### Main job

400 processors, 8+2, synced to disk twice, with 2 processors of every group failing mid-run.

#### Ten minutes at 3 million events/s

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

#### Latency against rate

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

#### Against 0.1.0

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

#### What these figures need

- **Warm JVMs.** 3 million events/s within 5 s of a cluster's start gave latencies of 2 to 5 s, for
  18 s or more. The default warm-up is 40 s at that rate.
- **Undisturbed cores.** On a machine whose host withheld 4 to 5 cores on average, no run held
  3 million events/s, and the p99.9 at 1.5 million was 37, 42, 131, 189, 220 ms and once refusals.
- **Idle cores.** With `--processors 400 --rate 1500000 --fault-at 1 --rejoin-at 2 --fault-period 5`, 12 kills of
  80 processors gave gaps of 19 to 28 ms (worst latency 65 ms), and their restarts 27 to 45 ms (96 ms).
  One of two 30-minute `chaos` runs on 8 cores failed on
  a gap of 53 ms at such a kill, and on nothing else.

### Faults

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

### Codes side by side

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

### Width

One run each, unless a cell lists more.

#### Processors

With `--rate 1000000 --fault pause`:

| `--processors` | p50, ms | p99.9, ms | Gap, ms | Nodes' CPU seconds per million events | Largest processor, MB resident |
| --- | --- | --- | --- | --- | --- |
| 40 | 16 | 27 | 16 | 7.6 | 91 |
| 400 | 18 | 34 | 18 | 9.0 | 90 |
| 1,000 | 17 | 29 | 16 | 10.1 | 95 |

#### Features

| `--features` | Cluster, `--fault pause`: events/s (p99.9) | `--single-process`: events/s (p99.9) |
| --- | --- | --- |
| 1,000 | 120,000 (61 ms), the highest tried | 400,000 (5 ms); 600,000 (602 ms) |
| 4,096 | 22,000 (46 ms); 30,000 (279 ms) | 100,000 (10 ms) |

On one machine, the cluster is slower than one process at every width measured. It moves 0.7 to
1 GB of events a second whatever the width, and a linear model's arithmetic grows no faster than its
bytes.

#### Other loads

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

### TLS

`--tls`, alternating with the coded column of [Codes side by side](#codes-side-by-side-1):

| | With TLS | Against plaintext |
| --- | --- | --- |
| Nodes' CPU seconds per million events, at 1.5 million/s | 8.3, 7.8, 8.2 | 31% more |
| p50, ms | 23, 23, 25 | 4 ms more |
| p99.9, ms | 62, 76, 62 | 13 ms more |
| Nodes' CPU seconds per million events, at 3 million/s | 6.5 | 37% more |
| p99.9 at 3 million events/s, ms | 194 | 131 ms more |
| Largest processor, MB resident | 106, 106, 105 | 15 MB more |
