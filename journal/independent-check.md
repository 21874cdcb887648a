# The independent check

The checker was a model that did not write the code. It listed the promises, read the protocol code for
ways to break them, and checked clients' histories with a program of its own.

**Result.** Seven runs on separate machines acknowledged 205 million events. None was lost, repeated,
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

Not checked: 1.5 million events/s, 400 processors, a failed `fsync` other than on a full disk,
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
  was still cold, noticed the leader's loss 540 ms after the other one.
- Controllers pause at each snapshot in proportion to the retained micro-batches: 247 ms at about 85,000.
- A quiet producer waits in the same queues as a flood. It is refused far less often, but its latency rises too.
- If a source's own disk has space but all other holders are full, its refusal takes 2 s.
- Nothing scans a running node's disk, so a flipped bit is found only by a read or a restart.
- While a holder stays down, its retained records have one copy. Repair starts when it or its replacement does.
