# The independent check

The checker was a model that did not write the code. It listed the promises, read the protocol code for
ways to break them, and checked clients' histories with a program of its own. The first check ran at
low rates on separate machines; the [second](#second-check-at-full-load), the
[third](#third-check-with-processors-at-a-lower-priority) and the
[fourth](#fourth-check-at-the-default-priority) ran at full load on one. The
[fifth](#fifth-check-after-020) covers the changes after 0.2.0, the [sixth](#sixth-check-zones-and-lost-input) zones and lost input,
the [seventh](#seventh-check-the-new-event-path) the new event path, hashed columns and backups, the
[eighth](#eighth-check-early-dispatch-many-clients-and-shards) early dispatch, many clients, shards and large tables. [A separate entry](power-loss-check.md) has the check of 0.5.0, with power losses and upgrades.

**Result of the first check.** Seven runs on separate machines acknowledged 205 million events. None was lost, repeated,
reordered or scored wrongly. Five defects of the product and one of the fault suite were found and
fixed. Two time limits were missed and remain so: P5 (57 ms) and P8 (1,289 ms).

## Promises and method

| Promise ([guarantees](../docs/guarantees.md)) | Check |
| --- | --- |
| P1 Saved, P2 Exactly once | Every acknowledged event has one result, and offsets are consecutive. Two subscriptions that start on different sinks get the same values |
| P3 Order | Each producer's sequence has no gap. A request is in a later micro-batch than everything that was acknowledged before it was sent |
| P4 Exact model version, P6 Accuracy | Sequential SGD, written from the formulas, gives the same version and a probability within 1e-9. The worst error was 4.2e-15. One value in a million is 1e9, which amplifies the checker's own rounding, so those rows are held to 1e-4 |
| P5 No pause, P8 Failover | Every gap above 50 ms in acknowledgements and in output is recorded |
| P7 Backpressure | Refusals per producer, peak resident memory, and unaided recovery |
| Commands | `produce` and `consume --output` are killed 8 times, beside a second producer with the same id. An extended-precision checker and `replay` verify the file |
| Any finite row, any code | Random bit patterns and the extremes of float64, with 1 to 16,384 features, under 1+1, 1+2, 2+1, 2+2, 8+2 and 16+4, with r processors killed. The same two verify them |

The cluster had 17 AMD EPYC virtual machines with ext4 on loop devices and a tunnelled network with a
round trip of about 2 ms: 3 controllers (2 cores), 2 sources and 2 sinks (8 cores), and 20 processors
in two groups of 8+2 on 10 machines (2 cores). Six producers sent 150,000 or 250,000 events/s of 40
features, 10% labelled; one run sent 25,000. A power loss dropped unsynced writes. The runs used
commits from 213cc32 to b01dc81, and the last one repeated most partitions, power losses and disk
faults after the product's fixes.

Left to the second check: 1.5 million events/s and 400 processors. Not checked: a failed `fsync` other than on a full disk,
`cluster replace-host`, the Python client and the Kafka connector. The floods were limited by the
clients' machine and reached about 3.5 times the steady rate, so ten times the capacity was not offered.

## Findings

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| After one request of 5 MiB, a source or sink committed nothing more | The controllers drop a proposal above 4 MiB, and the node repeated it forever. A subscription name or an unknown field sufficed | Such a command is invalid, and every name is validated. `CommandChannelTest` |
| `produce` retried forever with long stream names and a large `batch.max_events` | A valid request exceeded the 8 MiB of an API message. By reading: packed requests could also exceed a log record, which stops the source, and their cursors a proposal | A request has at most 3,800 events, and a micro-batch is bounded in bytes. `RequestSizeTest` |
| By reading: all controllers run out of heap below the backlog bound | 8 GiB admit a million single-event micro-batches. 98,176 of them took a controller's heap to 96 MB, of 512 MiB | At most 100,000 are retained. With a sink down and a subscriber stopped, the cluster then refused and resumed. `MetadataStateTest.refusesWhileTooManyMicroBatchesAreRetained` |
| `produce` found no header in the input of a job with 16,384 features | The CSV parser's default limit on fields | `EventCsvReaderTest.readsMoreColumnsThanTheWidestJobHas` |
| Local nodes failed to start with "Address already in use" | The launcher assumed ephemeral ports from 32768; these machines start at 16384 | It reads the range. `LoopbackPlacementTest` |
| `ecstream chaos` reported that acknowledgements did not resume after a rolling restart | The suite's own subscription retained results for 150 s and reached the backlog bound. The refusal was correct | Above half the bound it compares and releases them between two restarts. `chaos --faults rolling_restart --seed 1 --set backlog.max_bytes=64MiB --no-pause-limits` failed before and passes now. A second model reviewed the change and found it as strict |

## Worst pauses

Without a fault, these machines showed occasional gaps of 50 to 65 ms. A dash means none above 50 ms.

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| 2 processors of each group paused, killed or rejoining | - | - |
| The same cut off; the gaps came 2 s into the partition and at its end | 62 | **57** |
| Source: power loss, old disk, or cut off one way or from some roles | 243 | 106 |
| Source: 5% packet loss, or a disk limited to 20 operations/s | 290 | 66 |
| Source cut off from 3 processors of each group | - | 338 |
| Sink: power loss or old disk | 54 | 173 |
| Sink cut off one way or from some roles | 64 | 666 |
| Source and sink cut off together | 163 | 109 |
| Controller: power loss, partition, full or old disk, flipped bits | 613 | 480 |
| The leader lost 2 s after another controller had restarted | **1,289** | **1,149** |
| Power loss on every node, five times, with none, one or three disks erased; includes about 9 s of process start | 14,258 | 16,896 |
| Every disk full for about 14 s | 12,677 | 12,623 |
| A subscriber stopped for 65 s, until the backlog bound refused | 1,224 | 192 |
| Flood of 8 producers | 1,107 | 305 |
| Flood of 100 producers, with the subscribers on another machine | 8,013 | 88 |

With the subscribers on the flooding machine, output paused for 7.7 s. That looked like starvation in
the sinks, but it vanished when they moved. No source or sink exceeded 3.6 GB of resident memory.

## The fault suite for 30 minutes

Both runs used commit 213cc32 and one machine of 8 cores for all 27 nodes, at about 87% CPU.

| Run | Results checked | Outcome |
| --- | --- | --- |
| `--seed 1` | 81,283,661, and 91,672,908 read again from a single sink | **Failed** P5 once: 57 ms in one of four `kill_processors` faults. With no fault, output paused for up to 37 ms. Nothing else was violated. The longest pause of a single failover was 577 ms, and of a rolling restart 981 ms |
| `--seed 2 --tls --label-share 1.0 --no-pause-limits` | 36,336,561 | Ended after 20 minutes by the suite's defect above. Nothing else was violated |

Neither was repeated.

## Open weaknesses

- The causes of the two missed limits were not isolated. In the P8 case the restarted controller, whose JVM
  was still cold, noticed the leader's loss 540 ms after the other one. The second check repeated that case twice
  on one machine and saw at most 367 ms, which does not show that it is fixed.
- Controllers pause at each snapshot in proportion to the retained micro-batches: 247 ms at about 85,000.
- A quiet producer waits in the same queues as a flood. It is refused far less often, but its latency rises too.
- If a source's own disk has space but all other holders are full, its refusal takes 2 s.
- Nothing scans a running node's disk, so a flipped bit is found only by a read or a restart.
- While a holder stays down, its retained records have one copy. Repair starts when it or its replacement does.

## Second check, at full load

The checker was again a model that did not write the code, with a new program that uses only the
public Java client and `ecstream cluster start`. The commits were 4b6623b and 74e5816, which differ in
a comment and the journal.

**Result.** Four runs at 1.6 million events/s with 400 processors acknowledged 1,929 million events.
None was lost, repeated, reordered or scored wrongly, and the cluster recovered from every fault by
itself. P8 held, at 519 ms or less. **P5 was missed in 4 of 5 simultaneous kills of 80 processors (up
to 84 ms) and in 3 of 12 restarts of them (up to 57 ms).**

### Method

All 407 nodes (8+2) and the clients ran on one 32-vCPU AMD EPYC virtual machine, with ext4 on one
virtual disk and no TLS. Six open-loop producers sent columnar requests of 200 to 500 events, and a
quiet one sent 1,000 events/s. After an outage a producer caught up on at most 1 s of its schedule.
Rows came from a seeded pool of 500,500: 40 features, 10,000 Zipf-skewed streams, 1% missing values,
and outliers that reach the gradient clip. Two subscriptions started on different sinks. A separate
process sent the signals, after 40 s of warm-up.

| Run | Label share | `backlog.max_bytes` | Results checked | Faults |
| --- | --- | --- | --- | --- |
| 1 | 0.02 | 3 GiB | 666,849,207 | Each role, empty and old disks, every node, floods, a stopped subscriber, a shared producer id |
| 2 | 1.0 | 3 GiB | 481,590,410 | Each role, all processors, both copies erased in turn, every node with one disk erased |
| 3 | 0.02 | default | 581,417,036 | Repeated processor faults, consecutive faults, a stopped subscriber |
| 4 | 0.02 | default | 198,937,620 | Processors killed one at a time, as a control |

Every run is reported. Beforehand, the checker detected three planted errors: a probability off by
2e-9, a skipped update and a dropped micro-batch.

### Promises

| Promise | Check | Outcome |
| --- | --- | --- |
| P1 Saved; a node repairs an empty or old disk by itself | Every acknowledged event has a result. With input retained, each source lost its disk as soon as the other [reported its repair](../docs/reference/operations.md#lost-or-damaged-disk); likewise the sinks with results retained | Held |
| P2 Exactly once | Offsets and each producer's sequence are consecutive, also when a subscriber reopens. Streams, ids and labels are those sent | Held |
| P2 Same bytes from either sink; a released offset is an error | A hash of every field of every micro-batch, compared between the subscriptions. 32 million retained results were read again from a single sink, also after its disk was erased | Held |
| Opening a producer id fences the earlier instance | Two processes took one id from each other four times. Each exception's sequence equals the next instance's start and the change in the results | Held |
| P3 Order | Each of 4.2 million requests is in a later micro-batch than every request acknowledged before it was sent | Held |
| P4 Exact model version, P6 Accuracy, `model export`, `batch.max_events` | Sequential SGD in float64, written from the formulas, gives every version, every probability within 1e-9 and the exported model | Held; worst error 8.0e-13 |
| P5 No pause | The longest output gap at either subscriber is at most 50 ms | **Missed**, see below |
| P5 Output resumes beyond r | 3, 5, 7 and all processors of each group | Held |
| P7 Backpressure | Sampled `backlog_bytes` stays within the bound. A flood is refused first. No source or sink exceeded 3.9 GiB resident | Held |
| P8 Failover within 1 s; service with a source and a sink down | The longest gap in output, and in each producer's acknowledgements | Held. The 200 ms goal was missed, by up to 117 ms |
| Another `cluster_id` is rejected | A producer with a wrong id | Held |

Not checked: power loss (SIGKILL keeps unsynced writes), partitions, full or damaged disks, TLS, other
codes, optimizers and losses, bit equality with `replay`, malformed input, model import, resizing,
`cluster replace-host`, the CSV commands, the dashboard, the Python client and the Kafka connector.
The first check covers some of them at low rates. Throughput and latency percentiles were not measured.

### Worst pauses at full load

A node stayed paused or down for 2 to 4 s, plus its start.

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| None, 60 s in total | 26 | 53 |
| 2 processors of each group paused or resumed, or stopped for 30 of every 40 ms | 26 | 35 |
| The same killed at once | 114 | **59, 68, 84, 56**, 50 |
| Control: killed at once after 3 s of pause | 79 | **75**, 48, **64** |
| Control: killed 25 ms apart, four times | 27 | 24 |
| The same restarted, 12 times | 69 | **57, 52, 51**; otherwise at most 43 |
| 3 of each group killed and restarted; 5 or 7 paused | 45 | 106 |
| All processors paused for 2.5 s | 114 | 2,559 |
| All processors killed, and restarted after 2 s | 593 | 4,254 |
| Source paused | 199 | 139 |
| Source killed | 317 | 195 |
| Source returns, also with an empty or old disk | 98 | 85 |
| Sink paused | 72 | 216 |
| Sink killed | 103 | 219 |
| Sink returns, also with an empty or old disk | 72 | 58 |
| Follower paused or killed; a controller returns, also with an empty or old disk | 57 | 43 |
| Leader paused | 519 | 434 |
| Leader killed, also 2 s after another controller's restart | 367 | 313 |
| Source and driving sink paused or killed together | 268 | 183 |
| Every node killed and restarted, with or without one source's disk; includes the start of the processes | 12,072 | 19,734 |
| All processors paused for 24 s, while each source lost its disk; 3 GiB bound | 17,404 | 23,810 |
| A subscriber stopped for 60 s, default bound: no refusal | 41 | 32 |
| The same with 3 GiB: the six fast producers were refused, the quiet one never | 420 | 41 |
| A subscriber stopped while each sink lost its disk, default bound | 2,960 | 437 |
| The same with 3 GiB | 9,107 | 6,016 |
| Flood of 8 producers; 2.6 million events/s accepted | 934 | 136 |
| Two processes with one producer id | 38 | 30 |

### Findings at full load

- **The P5 misses at a kill point to the shared host.** Killing processors that were already out of
  use gives the same gap, acknowledgements stall too although they involve no processor, and killing
  one process at a time gives none. [throughput.md](throughput.md) traced such stalls to the kernel
  freeing the processes' memory. The cause of the misses at a restart, and of the 53 ms without a
  fault, was not isolated.
- **P8 needs room in the backlog.** While a subscriber is stopped and one sink is down, input is
  retained at about 550 MB/s, so the default bound lasts about 15 s. The refusals are those of P7.
- **A flood delays a quiet producer.** The flood was refused after 0.2 s and the quiet producer after
  0.6 s: 209 times against 8,090, with a worst latency of 2.0 s.
- **By reading the changes since b6794a3:** with the hedge budget spent, a run without slack waited
  400 ms instead of 25 for a piece that a restarted processor had lost. That was not reproduced, and
  4b6623b fixes it. No way to a wrong result was found in the processor selection, the standby's
  takeover, the I/O buffers or the cluster id check.
- **The simulation is as strict as before.** `Scenario` draws the same random numbers in the same
  order, and `SimulatedNetwork` adds no delay and draws nothing unless a test sets a bandwidth limit.

## Third check, with processors at a lower priority

Another model that did not write the code checked commit dc5a72e, where processors that share cores run
under `nice -n 5`. The program, machine and load were those of the [second check](#method), with a label
share of 0.02. Its list of promises still matches the README and the guarantees. Each run was made once.

**Result.** None of 1,167 million acknowledged events was lost, repeated, reordered or scored wrongly.
**P5 was still missed, in 3 of 11 simultaneous kills of 80 processors (up to 81 ms)**, but in none of 11 restarts.

| Run | `backlog.max_bytes` | Results checked | Faults |
| --- | --- | --- | --- |
| 1 | 3 GiB | 676,476,236 | Those of the second check's run 1 |
| 2 | default | 490,647,528 | 2 processors of each group paused, resumed, killed at once and restarted, ten times |

| Promise | Outcome |
| --- | --- |
| P1 Saved, P2 Exactly once, fencing, `cluster_id` | Held. 8 million retained results were read again from a single sink |
| P3 Order | Held for 2.6 million requests |
| P4 Exact model version, P6 Accuracy | Held; worst error 5.1e-13 |
| P5 No pause | **Missed** at kills. Output resumed by itself beyond r |
| P7 Backpressure | Held. The flood was refused after 0.2 s, the quiet producer after 0.6 s. No source or sink exceeded 3.7 GiB resident |
| P8 Failover | Held, at 317 ms or less. The 200 ms goal was missed, by up to 91 ms |

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| None, 15 s in each run | 76 | 32; 65 |
| 2 processors of each group paused or resumed, 11 times | 28 | 49.8 |
| The same killed at once (run 1; run 2) | 100 | 30; **76**, 27, 29, **81**, 20, 30, 37, 43, **52**, 46 |
| The same restarted (run 1; run 2) | 41 | 25; 34, 32, 25, 29, 24, 30, 24, 32, 21, 42 |
| 3 of each group killed and restarted; 5 paused | 69 | 80 |
| All processors paused for 2.5 s | 81 | 2,566 |
| Source paused, killed or returning, also with an empty or old disk | 291 | 266 |
| Sink, likewise | 126 | 221 |
| Controller, likewise | 317 | 312 |
| Source and driving sink together | 146 | 124 |
| Every node killed and restarted; includes the start of the processes | 11,455 | 19,985 |
| A subscriber stopped for 60 s; the fast producers were refused after 39 s, the quiet one after 49 s | 514 | 45 |
| Flood of 8 producers | 643 | 55 |

Each P5 miss began within 100 ms of the kill and coincided with a gap of 62 to 100 ms in acknowledgements,
which involve no processor. That again points to the shared host. Misses were rarer than in the second
check, but the two commits did not run alternately, so this does not measure the priority's gain. The
cause of the 65 ms without a fault was not isolated.

Not checked: what the second check left out, and the further faults and the label share of 1.0 of its runs 2 to 4.

### Replaced tests

Reading the product's changes since 645eaa7 found no defect. Four replaced tests ran with an injected delay or
a planted defect; the other test changes since ccb309d were only read, and are as strict.

| Test | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `ControllerGroup` (0665ae2) | Yes. With a commit delayed by 2.5 s it fails, and the new one passes | Yes. It detects a skipped snapshot and entries that are applied twice |
| `test_delivery.py` (6d86be1) | Yes. With the send delayed by 3 s it fails, and the new one passes | Yes. It fails if refusals are not counted |
| `SubscriberTest` (653c3b0) | Yes, by reading: it required an answer within 100 ms | **No.** Both detect a client that reports the first rejection, but only the old one detects a client that repeats the call on the same sink |
| `ApiMemoryTest` (6991bc0) | **Only in part.** With a slow role thread it fails, and the new one passes. But the cause is in the product: `ProduceRequestObserver` reserves another 8 MiB window at each stall of one call, whose buffer is one window. The error is retryable and loses nothing | It detects a leaked window, a missing reservation and a call that never resumes. Its 39 requests avoid the second stall, so it no longer covers that |

## Fourth check, at the default priority

Another model that did not write the code checked commit 223ecbd, where processors have the default priority
again. It repeated the two runs of the [third check](#third-check-with-processors-at-a-lower-priority),
once each and unchanged, with 651,748,306 and 490,992,361 results checked.

**Result.** None of 1,143 million acknowledged events was lost, repeated, reordered or scored wrongly.
**P5 was missed in 7 of 11 simultaneous kills of 80 processors (up to 101 ms) and in 1 of 11 restarts (70 ms).**

| Promise | Outcome |
| --- | --- |
| P1 Saved, P2 Exactly once, fencing, `cluster_id` | Held. 8 million retained results were read again from a single sink |
| P3 Order | Held for 2.5 million requests |
| P4 Exact model version, P6 Accuracy | Held; worst error 5.7e-13 |
| P5 No pause | **Missed** in run 2. Output resumed by itself beyond r |
| P7 Backpressure | Held. The quiet producer was not refused before the flood. No source or sink exceeded 3.7 GiB resident |
| P8 Failover | Held, at 337 ms or less. The 200 ms goal was missed, by up to 137 ms |

| Fault | Acknowledgements, ms | Output, ms |
| --- | --- | --- |
| None, 15 s in each run | 28 | 34; 41 |
| 2 processors of each group paused or resumed, 11 times | 37 | 46 |
| The same killed at once (run 1; run 2) | 111 | 31; **50.2**, **73**, **76**, **91**, **97**, 20, 31, 30, **101**, **83** |
| The same restarted (run 1; run 2) | 59 | 35; 23, 42, 49.8, 49, 46, 27, 35, **70**, 30, 26 |
| Source paused, killed or returning, also with an empty or old disk | 337 | 235 |
| Sink, likewise | 71 | 248 |
| Controller, likewise | 328 | 277 |
| Source and driving sink together | 181 | 177 |
| Every node killed and restarted; includes the start of the processes | 11,873 | 19,287 |

Each miss at a kill began within 100 ms of it, and acknowledgements then paused for 54 to 111 ms too. The miss
at a restart came 16 s into it with no such pause, and its cause was not isolated. Misses were more frequent
than with the lower priority (3 and 0 of 11), but the two commits did not run alternately.

### The third check's two findings

- **One window per call: fixed.** Reading the change found no interleaving of the gRPC thread and the role
  thread that leaks or omits a reservation, or that fails `ApiMemoryTest` wrongly. That test fails with the
  previous `ProduceRequestObserver`, and passes with the new one, also with 20 ms added to each role task.
- **`SubscriberTest`: fixed only in part.** When the whole class runs, it detects a client that repeats a
  rejected call on the same sink. But its new assertion, that the second sink received a call, depends on the
  client's silence timeout of 100 ms in two ways:
  - **It can pass with that defect**, because a timeout on the first sink also causes a call to the second.
    It passed when the method ran alone in a new JVM, and with the first sink's event loop blocked for 1 s.
  - **It can fail with a correct client**, which cancels its call to the second sink if the connection is
    not established in time. It failed with the second sink's event loop blocked for 1 s.

Not checked: what the third check left out. The reverted launcher code was run but not read.

`SubscriberTest` then got `asksTheOtherSinkAfterARejection`, which uses no silence timeout. A fifth model
confirmed that it detects both planted clients, and passes with either sink blocked for 1 s.

## Fifth check, after 0.2.0

Another model that did not write the code checked commits 48e0b9e to 0cc1397. The machine had a load
average of 30 to 280 on 32 cores, so it judged safety and recovery, and **not the time limits of P5 and P8**.

**Result.** None of 16.2 million results, under 144 faults and 1,787 changes of the job or model, was lost,
repeated, reordered or scored wrongly. Commit 0cc1397 had 6.6 million of them and 61 faults, under all four
plans. Two defects were found by fuzzing and reading the job formats, and fixed.

Five Java producers sent 1 to 1,800 events per call, with text and integer ids, sample weights, served
predictions, NaN payloads, subnormals and values up to 4e307. They reopened their ids without a flush, and one
kept the first job's columns. About twice a second, a client updated the job (order, presence and scaling of
16 features), exported, rolled back or froze the model. Nodes were killed, paused, or restarted with an empty or
old disk: singly, several together and all at once. The codes were 1+1, 2+1, 2+2, 3+2 and 4+2.

| Promise | Check | Outcome |
| --- | --- | --- |
| P1, P2 | Each event has one result. A lagging subscriber reads them again. From the fourth of 11 runs on, two filtered subscribers get exactly their matches, and a repeatedly killed `consume` the same count | Held |
| P3 | Producer order, and a later micro-batch than every earlier acknowledgement | Held |
| P4, P6 | SGD and the job conversion, written from the manual, give the version, and the margin within 1e-11 times (1 + the row's largest value). `replay` gives the bits of up to 1.5 million results per run | Held |
| P6 | 206,640 random micro-batches and extreme jobs, from packing to decoding under codes up to 16+4, against the uncoded margins and, for the first row, `BigDecimal` | Held; every model stayed finite |
| P7 | A run with a backlog of 24 MiB; `chaos` under `handoff` with 13 kinds of fault, a flood among them, and 7.2 million results | No violation |
| P8 | Acknowledgements and output resume while the node is down | They always did |
| Upgrade | 0.2.0 is killed with retained results, unscored input and an import. Each plan continues from that disk. Its commands and Python client then use the new nodes, and both releases' `replay` verify the file | Same bits |

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| A committed `job update` stopped every source and sink | Two names that differ only in an unpaired surrogate are equal as UTF-8, so the stored job was invalid | The update is refused. `JobUpdateTest` |
| A name with U+0085 changed when a job was formatted as YAML | SnakeYAML wrote it unescaped, and read it as a line break | It is double-quoted. `JobFileTest.formatsNamesWithControlCharactersAndLineBreaks` |

Observed and not changed:

- Three single controller faults delayed progress by 1.4 to 3.5 s: one at a load average near 280, two with the
  backlog of 24 MiB and a stopped subscriber. The cause was not isolated. With the default backlog, 19 further
  pauses of a controller took at most 0.4 s, of which the probe itself takes 0.2 s.
- At a load average near 270, a cluster with `plan=coded` stayed 220,000 events behind for 60 s. It caught up
  when the input stopped.
- The launcher sizes a processor's heap from the first job. An update from 2 to 1,048 features, with values of
  every magnitude, still fitted under 2+1 and 8+1.
- The commands of 0.2.0 refuse a `cluster.yaml` with `plan: handoff`. They work with a copy that lacks it.

Not checked: power loss, partitions, TLS, Kafka, lag limits, the new Python client, and full load.

## Sixth check, zones and lost input

Another model that did not write the code checked commits 340af8b6, d7540910 and e269d35b, with a new program. The cluster shared three
cores with other work, so it judged safety and recovery, and **no time limit**.

**Result.** Seven runs acknowledged 1.5 million events, with 20 skips of lost input. Every event had one exact result or was announced
as skipped. No loss was reported while a holder's copy survived. One defect was found by reading, and fixed.

Four Python producers and one `produce` sent requests of 12 to 59 events with 6 features and label shares from 0 to 1. One producer
reopened its id after each timeout of 0.3 s. A subscriber reopened every few seconds with its history token, and after each scenario
a second subscription read everything again while a sink was paused. The clusters had three zones, the code 2+1, 2 or 3 sources and
2 or 4 sinks, under each plan.

| Scenario | Required outcome |
| --- | --- |
| A node is killed, paused or restarted with an empty disk | Acknowledgements and output continue while it is down |
| A zone is lost with its disks, with unscored input | The same |
| One holder restarts empty while the other is paused, and then down | No report of a loss, and `skip-lost` refuses |
| Two sources lose their disks with a job update among the unscored entries; one disk returns after a dry run | Nothing is skipped |
| The same with a rollback too; the disk returns after the skip | The copy is ignored, and both changes apply |
| They lose their disks just after a change, while a sink and two processors are paused | No served result changes |
| The same while every source and sink is killed; a sink may lose its disk, which returns after the skip | A subscriber that read replaced results is refused |

| Promise | Check |
| --- | --- |
| P1, P2, P10 | Results and announced skips cover each acknowledged event once. An offset has the same bits on every read, unless a skip announced a changed model after the sinks had lost it |
| P3 | Producer order, and a later micro-batch than every earlier acknowledgement |
| P4, P6 | SGD, job conversion and rollback, written from the manual, give each version, each exported model, and each probability within 1e-9; the worst error was 6.2e-15. After a lost update whose results survive, the model is solved from the predictions |
| No report while a copy survives | `/health` of every source and sink is polled throughout, and `DATA_LOSS` is recorded |
| No skip while a copy survives | Each request has its own stream name, which is searched in all segment files before a skip |

A run passes only if the checker also detects nine doctored copies of its record: a missing, a repeated and an overtaking event, a prediction
off by 3e-9, one bit that differs between readers, a stale version, an ignored change, a false report, and a skip beside a surviving copy.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| By reading, then in the simulation: `--include-dependent` gave up about 380 events after a rollback or an import, although their input survived and their model was known | The plan resumed only at a computed model. Such an entry has its own, and the order gives its version | The chain resumes there. `SkipLostChangeTest`. `SkipLostScenarioTest` has 16 more seeds, with job updates and rollbacks |
| One run failed: a skipped request was on a surviving disk | The checker's error. The producer had sent it to two sources, and the bytes were those of the rejected record. The checker took `failover_count` for the sign of that, but not every change of the source counts there | The checker compares record ids, which also covers `produce`. A run with that seed and layout then passed; its timing and last scenario differed |

So a skip gives up an event even if a rejected duplicate of its request is still in a segment file. The order does not refer to that record.

By reading, a loss is also reported if only a node that is no holder has a third copy, and is down; `skip-lost` then refuses until that node answers.
It is also reported if the input is lost and the sinks restart with its results but without the model after them; the skip then keeps those results.

Not checked on processes: a loss after every subscription has consumed the results, `--include-dependent` (no run needed it), `declare-lost`,
mixed releases, power loss, partitions, TLS, filters, `consume` and full load.

## Seventh check, the new event path

Another model that did not write the code ran [experiments/history-check](../experiments/history-check/README.md), once for each row below. The cluster and its clients shared four
saturated cores, at about 1,500 events/s, so it judged safety and recovery, and **no time limit**. Each cluster had TLS, three zones, four sinks and one group of 2+1.

**Result.** No acknowledged event was lost, repeated, reordered or scored wrongly, and no defect was found.

| Run | Results | Faults |
| --- | --- | --- |
| Dense job, 3 sources, 9a83e142; `produce` and one `consume` of 0.4.0 | 895,748 | Paused: the first sink pair, a zone, a source with a sink, each whole role, all nodes. Killed: that pair. Wiped: a source beside a killed processor, a zone, a sink while all nodes were killed |
| Hashed job with two crosses and 31 values under `keep_latest: 8`, 4 sources, 6e03cac5; one `consume` of 0.4.0. Only the processors had the optimizing compiler | 534,420 | The training pair paused, and killed. Wiped: one of its sinks beside a killed controller, a zone, a source while all nodes were killed. A backup under load, with a training sink paused |
| The same, restored at offset 293,640 | 284,725 more | The training pair killed, and a zone wiped |
| Dense job under `handoff`, 3 sources, 9a83e142; compilers as for the hashed job | 173,070 | Paused: a source, a zone, a source with a sink, all sinks. Killed: a source |

| Promise | Check |
| --- | --- |
| P1, P2, P10 | Each acknowledged event has one result, offsets are consecutive, and a reopened producer id has every acknowledged event. Both releases' `consume` and two Python subscribers get the same bits. In the first run, 566,999 retained results were read again from each side of the pairs. Acknowledgements and output continue while a zone is down |
| P3 | Producer order, and a later micro-batch than every earlier acknowledgement |
| P4, P6 | SGD with hashed weights, crosses and expiry, written from the manual, gives each version and probability; the worst error was 1.2e-15. `replay` gives the bits of all four histories, and an extended-precision checker accepts the first |
| P11 | The backup has every event that was acknowledged before it started. Its 172,847 results and the producers' sequences are those of the original at one offset, and the later predictions continue from that model |

The checker detected eight doctored copies of the first record: a missing, a repeated and an overtaking event, a violation of real-time order, a forgotten acknowledgement,
one bit that differs between readers, a stale version, and a probability off by 3e-9.

An earlier dense run was abandoned after two faults: it ran both releases' `produce`, and that of 0.4.0 refused the newer one's cursors without sending anything, as [documented](../docs/upgrading.md#from-040-or-earlier).
The commands of 0.4.0 used a copy of `cluster.yaml` without zones and hashed columns. The first run had the plan `auto`, whose choices were not recorded.

Not checked: power loss, partitions, old disks, filters, job updates, optimizers other than `sgd`, a subscriber that runs through a restore, and full load.

## Eighth check, early dispatch, many clients and shards

Another model that did not write the code extended [experiments/history-check](../experiments/history-check/README.md), whose page lists the clients and faults. The machine mostly had a load average
of 200 to 350 on 32 cores, and the clients sent about 4,500 events/s. So it judged safety and recovery, and **no time limit**. Each cluster had TLS, three zones, three sources, four sinks, the code 2+1
and a table of 2^20 hashed weights, of which up to 98,080 were nonzero at the end. After the first run, only the processors had the optimizing compiler.

**Result.** No acknowledged event was lost, repeated, reordered or scored wrongly. One defect, which stopped Java producers after a resize, was found and fixed.

| Run | Results | Micro-batches dispatched early: used, repeated | Faults |
| --- | --- | --- | --- |
| 1, 51fda9ce | 404,707, and 129,431 after a restore | 8,006, 3,617 | Stalled sources, a source cut off from the controllers, a backup, a source's old disk; after the restore, a paused sink |
| 2, f9aa5163 | 2,020,675 | 15,956, 14,831 | Cut off: a source from the controllers, one from the sinks, a training sink from all nodes, a zone. The training pair killed, all nodes stalled, a zone wiped, a backup, a sink wiped while all nodes were killed, old disks of a training sink and a controller. A source and a pair added; a source and the first pair removed. **Failed** there, see below |
| 3, 24b01268, with the fix | 1,322,770, and 126,437 after a restore | 13,837, 8,605 | Stalled sources and sinks, the first source replaced, a source cut off from the controllers, a zone wiped, all nodes killed, old disks of a training sink and a controller, a zone cut off, the training pair paused, a backup; after the restore, a paused source |

Before its restore, run 3 had 284,560 acknowledged requests, 1,772 fenced producer instances, 343 refused commits of fenced shard readers, 2.9 million filtered results, 19 job updates, 7 rollbacks and 12 freezes.
The share of repeated dispatches is high on purpose: a fenced instance keeps sending, so commits reject parts of runs.

| Promise | Check |
| --- | --- |
| P1, P2, P10 | Each opening of a producer id is between the acknowledged and the sent sequence, and equals that of the fenced instance's exception. An event's id and values depend on its instance, so a rejected row that was dispatched early cannot pass for its successor |
| P2, filters and shards | Each subscriber gets exactly its matches between its first and last offset, with the bits of `consume`. It starts at its token or at the last commit. A commit that starts after the next reader has opened a shard fails, and so do that reader's polls |
| P3 | Producer order, and a later micro-batch than every earlier acknowledgement, over all 220 producers |
| P4, P6 | SGD, job conversion, rollback and freeze, written from the manual, give each version and probability; the worst error was 2.4e-15. Each change applies at the offset that it reported. `replay` gives the bits; it was not run after the restore of run 3 |
| P5, P8, P10 | Acknowledgements and output continue during each fault that the cluster must tolerate |
| P11 | The backup's results, producer sequences and the positions of all 129 filters and shards belong to one offset, and training continues from its table |

The checker detected 23 doctored copies of the first record. New kinds are an event of another instance, a wrong sequence in a fencing, an acknowledged rejection, a result in another shard, a missing and a repeated match,
a commit by a fenced reader, a start before and after the commit, a wrong or late job update, a rollback to another version, a smaller table, and a wrong restored sequence and position.

| Symptom | Cause | Fix and test |
| --- | --- | --- |
| After the removal of the first source, Java producers threw `IndexOutOfBoundsException` at every tick, and their events were never acknowledged | A producer that opens on shared connections gets source indexes with gaps, but its hedge policy had one peer per current source. The exception also ended the tick of that connection's later producers | The policy covers the highest index. `SharedConnectionsTest.aProducerOpensOnSharedConnectionsAfterTheRemovalOfTheFirstSource` fails without that. Python's producers share nothing, and start without gaps |

Run 2 therefore has no clean end. Its record passed the same checks, called from a separate script that omits those of the last offsets; its backup was not restored.

Two more runs were abandoned unchecked for lack of CPU time: a hashed one after four faults, and a dense one under `handoff` in its first. In the first, the recorder probably waited for all nodes to be healthy
at the same moment, which took two minutes; it now waits for each in turn. One doctored copy was wrong at first: a rollback to the version before a job update gives the same model as one to the version after it.
The backup of run 2 took about 150 s for 24 MB, and the cause was not isolated.

Not checked: **early dispatch under `handoff`, and any dense job**, because hashed jobs always use `lookahead`. Nor power loss, a full backlog or disk (P7, P9), a rolling upgrade, `skip-lost`, `consume --shard`, Kafka,
optimizers other than `sgd`, a client that runs through a restore, and full load.
