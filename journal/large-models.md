# Large models

## Problem

[Hashed weights](hashed-columns.md) were in every checkpoint, and a checkpoint enters the Raft log every 50 ms. That ended at 2^14 weights, which cannot tell 100,000 customers apart.

## The default size

`ecstream run`, one deterministic run each. The flights have their labels 4 hours late. The customers are 3 million rows of `experiments/large-models/write-customers.py`:
100,000 customers with an effect each, and a date that expires, which takes half of the table.

| `hash_bits` | Flights with text | Customers | Full table on disk | Heap per sink |
| --- | --- | --- | --- | --- |
| 14 | 0.4856 | 0.6549 | 0.15 MB | 3 MiB |
| 18 | 0.4854 | 0.5972 | 2.4 MB | 40 MiB |
| **20** | 0.4854 | 0.5841 | 9.4 MB | 160 MiB |
| 22 | 0.4854 | 0.5802 | 38 MB | 640 MiB |

The base rate gives 0.6931 on the customers. 20 has 97% of the gain of 22, and fits the smallest heap that the launcher gives a sink. 18 has 85%.

An entry became two float32 values instead of two float64, which halves the arrays, the snapshots and the cache misses. The flights at 14 bits have the same 0.4856 as before.
A multiple of 2^-24 stays one when it is rounded to float32, so the sums stay exact.

## Versions in memory

Up to 1,024 versions are in flight, and workers score with them in any order. The first two rows are estimates for 2^22 weights, and were not built.

| Option | Assessment |
| --- | --- |
| A third level of copy-on-write chunks | About 1.2 kB copied per changed entry: 540 MB/s of garbage at the main job's rate with 2% labels, and four dependent loads per lookup |
| One array, and a micro-batch's lookups before its update | Puts the lookups of all events on the serial chain, and makes the chain wait for manifests that it does not need |
| **Two arrays that move between versions** | A version holds the exclusive or of each changed entry, 12 bytes, so the same changes lead forward and back. A model stays an immutable value, and the chain, the decoder and `replay` are almost unchanged |

One array for both would move by the whole window for every run. Links point only forward, so old versions are ordinary garbage. The price is that a version which is kept retains all later changes: `replay` detaches its rollback targets, and an array that nothing reads is dragged along.

A sink caches 32 MiB of earlier versions. It first charged the arrays only to a loaded table, so each rollback to a cached version, and each reset, retained two further arrays for a charge of a few hundred bytes.
With few labels, ten of them would have filled the heap that a job requires. The last cached version of each pair of arrays now carries their charge (`TableCacheTest`).

An import's table first entered that cache too, before the log had accepted it. The cache evicts in the order of insertion and stops at the checkpoint's table, so a refused import had two effects, which `TableCacheTest` reproduced:

- **A leak.** While the checkpoint kept its table, as with a frozen model, every refused import stayed behind it: 32 MB each with 2^22 weights.
- **An early release.** An import of the checkpoint's own table moved that table behind later versions, which were then evicted. If no label followed, the sink could not store the table of its next checkpoint.

The latest import now has a field of its own. The snapshots on the same path were not at fault: every outcome of `TableCommands` withdraws its request, after which the bytes and the copies are released.

`TableBenchmark` gives one thread's CPU time for 5 columns and 10 crosses with every event labelled. The machine was overloaded by other work, and repeats of one setting differed by up to a factor of 2.

| `hash_bits` | Scoring, ns per event | Training, ns per event | Changes, bytes per event | Snapshot |
| --- | --- | --- | --- | --- |
| 14 | 144 | 535 | 94 | 0.15 MB in 1 ms |
| 18 | 212 | 672 | 107 | 2.4 MB in 7 ms |
| 20 | 378 | 1,023 | 107 | 7.4 MB in 22 ms |
| 22 | 268 to 560 | 755 to 1,457 | 107 | 12 MB in 21 to 74 ms |

Training is serial, so these put the limit with every event labelled near 1 million events/s. Its floor is the 9 distinct entries that an event changes, each a cache miss, a square root and two divisions.
Separate loops for the loads, the arithmetic and the stores gave 775 to 1,400 ns against 924 to 1,224, which is within the noise.

A profile of a sink with every event labelled showed two further costs:

- **Erasing a region** read all of its 4 MB, and `bench` erases many per second. A bitmap of used cache lines now limits that to what was written.
- **A sink that was only slow** fetched the other's changes as soon as it was 30 ms behind, which took 8% of its CPU time and the lock of its own training. It now waits 50 ms for its own chain, and applies fetched changes to a copy.

## Checkpoints

| Option | Assessment |
| --- | --- |
| A snapshot and a log of changes, with a checkpoint every 50 ms | Two kinds of stored object, chains that the history pins, compaction, and 160 MB/s of changes to two zones with every event labelled |
| **Snapshots only, less often** | The retained input already is a durable log of the changes. A table is one object, named by its digest, so checkpoints, history, imports, skips and backups all hold the same 16-byte reference, and a restore or a skip cannot confuse two tables |

The costs are more retained input, up to 8 times the table, and a longer recomputation after both sinks restart. The same ratio bounds the snapshots at an eighth of the payload's bytes per copy.

The digest is a sum over the entries, so an update maintains it at the cost of its changes. Every snapshot and fetch is checked against it.

**Who has a copy is in the log**, as for results, because the rule that accepts a checkpoint must be deterministic. **Three copies**, although two zones make a table safe: the model used to survive the loss of both sinks, and still does.
Sources hold copies too, or the checkpoint would stop with one of two sinks down.

A sink adopts the cluster's checkpoint at once and lets its chain wait for the table, which is durable. It adopts the other sink's only after loading it, since that table may have no other copy.

## Faults

The simulation checks that two zones have synced every table that the committed log refers to, and that no node deletes a copy that the log counts. It found two errors, both with reads that fail while every node restarts:

- Recovery deleted the readable parts of an incomplete table, although a later start could have read the rest. They now stay until the table is replaced or released.
- A rollback was refused for good, as lost, while the copies were only unreadable. It now fails with a retryable error.

One seed in 100 failed to drain its requests in time, with a backlog of 16 KB and continuous backups, which now take longer. A lease past its limit ended only at a sink's next report, which waited 500 ms for the results that the lease retained.
It now ends with the commit of the position that exceeds the limit.

`experiments/large-models/lose-disks` erases a training sink's disk and later kills every process, under load with 2^22 weights. It then takes a backup and restores it. `replay` agreed with all 1,200,000 results.
Killing processes keeps the page cache, so unsynced writes are lost only in the simulation.

With a full table of 2^22 and sinks of 640 MiB, on the overloaded machine, an export with the state took 5 to 6 s, an import 8 s, and a rollback 3 s, each with the command's start.

## Under load

`experiments/large-models/measure` runs `bench --hashed` on a table of 2^22 weights that starts full. One run offered 1.5 million events/s with 2% labels to 10 processors, on 22 cores that other work overloaded, and killed a training sink and two processors.
It reached 0.7 to 1.2 million events/s after its warm-up, with no wrong result among 35 million and no gap above 96 ms. Its latency says nothing, since events queued from the start.
The two sinks took 2.3 µs of CPU time per event, with the restart of one, and the sources 1.6; with 2^14 weights on [an idle machine](cheap-messages.md#other-loads) those were 0.89 and 1.15.

In a profile of the sink that takes the snapshots, at 570,000 events/s with 2% labels on the same machine, the lookups were 24% of its CPU time, as they were with 2^14 weights. Training was 8%, and encoding the snapshots 2%.

### On an idle machine

32 cores with ext4, 100 processors, `--unique-ids --duration 30 --fault kill --fault-count 2 --fault-node sink-0`. The nodes are killed after 10 s and restarted after 20. One run each, and every result had the bits of the uncoded learner.
Rates are in million events/s, and CPU times in ns per event.

| Build | Offered | Label share | Output | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Refused | Controllers | Processors | Sinks | Sources | `bench` | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4e65d2ec | 1.5 | 0.02 | 1.50 | 23.3 | 64 | 88 | 37 | 0 | 331 | 2,213 | 1,888 | 1,440 | 1,549 | 0.06 |
| 4e65d2ec | 4 | 0.02 | 1.92 | | | | 309 | 64 million | 293 | 1,556 | 1,952 | 1,533 | 1,688 | 4.2 |
| 4e65d2ec | 1 | 1.0 | 0.62 | 17,334 | | | 127 | 9 million | 781 | 4,358 | 6,989 | 2,575 | 2,897 | 1.1 |

The CPU times include the restarts of 20 processors and a sink. Both overloads began in the warm-up, so they are not due to the fault. At 4 million the checker also fell 10 s behind.
With every event labelled, the events waited for credit, and the median of `train` was 72 ms instead of 2, so the serial training is the limit.

### The highest rates

The same machine and command at 205fe471, with several rates on one cluster, `--duration 15` and a warm-up of 14 to 16 s. The last row has no fault, and lasts 12 s after a warm-up at 0.5 million events/s. One run each, and no result was wrong or refused.

| Offered | Label share | Fault | p50, ms | p99.9, ms | Worst, ms | Gap, ms | Sinks, ns per event | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.0 | 0.02 | Yes | 30 | 141 | 151 | 70 | 2,130 | 0.02 |
| 2.5 | 0.02 | Yes | 34 | 91 | 106 | 44 | 1,860 | 0.16 |
| 0.4 | 1.0 | Yes | 23 | 69 | 80 | 50 | 9,720 | 0.01 |
| 0.5 | 1.0 | Yes | 24 | 52 | 58 | 27 | 7,980 | 0.01 |
| 0.8 | 1.0 | No | 45 | 153 | 164 | 63 | 5,620 | 0 |

Runs at 3 million, at 0.6 million with every event labelled, and a profile at 4 million were started too, but a timeout of the whole script ended them without a result. So the limit with 2% labels lies between 2.5 and 4 million, and its cause is not profiled.
At 2.5 million, all processes together took 7.3 µs per event, or 18 of the 32 cores, so the machine itself ends near 4.4 million.

At 0.8 million with every event labelled, the sink's training thread used 97% of a core, or 1.2 µs per event, so that is the limit. The checker of `bench`, which repeats the training, used 94%. Of about 390 samples of the training thread:

| Method | Samples | Work |
| --- | --- | --- |
| `TableEditor.setEntry` | 67 | Records a change, updates the digest, and erases expired regions |
| `SparseGradient.addRows` | 41 | Sums the residuals of each index |
| `HashedLookup.addWeights` | 29 | The cache misses of the lookups |
| `FloatMatrixCodec.scatterColumn` | 19 | Unpacks the rows |
| `HashedOptimizer.applyGradient`, `computeEntry` | 33 | The update's arithmetic |
| `HashLayout.combineKeys`, `computeIndexes` | 20 | The indexes, which the lookup and the update each compute |

No method has more than 17%, so no small change raises the limit much. Unpacking and indexing do not depend on the model, and could move to the workers for at most about a quarter; that was not built.
The workers spent 210 samples in `TableChanges.applyTo`, moving the array for predictions between versions, but none of them was near a full core.

## Not built

- **Loading a table before its import or rollback is ordered.** Output pauses while the sinks load it.
- **Challengers in checkpoints.** They have [another design](challengers.md).
