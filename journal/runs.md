# The run as the unit of ingest

## Problem

In 0.3.0 a record was one micro-batch. At 6 million events/s that is 12,000 records, copies, outcomes and commit commands a second, and three
timers grouped them again: 4 ms in the producer, 8 ms before the disk and 16 ms before the proposal. They caused about 20 ms of a median of 44.
Under a backlog, the cache evicted the oldest record, which was the next one needed, so every record was read back singly.

## One batching point

| Option | Outcome |
| --- | --- |
| Close a run when the previous one is committed | Not built. Commits would follow each other without a gap at any load above a few hundred requests a second, and a commit cost 0.3.0's controllers about 8 ms of CPU time |
| An interval in proportion to the previous run's size | Not built. It feeds back on itself, so it is 0 below one rate and the maximum above it |
| **A least interval between a source's runs** | Chosen. An idle source adds no wait, and a run grows with the load. Nothing else waits on a timer |

[one-machine.md](one-machine.md) has the measurements of the interval, of the size that closes a run early, and of each change.

## The interval with many sources

The interval was 5 ms per source, up to 30, so that the cluster closed 200 runs a second. With 8 sources, `queue` was then 15 ms of a median of 32.
[With early dispatch](early-dispatch.md#stalled-processes), at 2 million events/s, 20 ms gave a median of 23.4 ms and 10 ms gave 15.7. The 400 additional runs a second took 2.6 cores, so a run costs the nodes 6.6 ms.

| Rule | Outcome |
| --- | --- |
| 10 ms always | Rejected. With 8 sources at 6 million/s it would close 800 runs a second instead of 350, which is 3 cores where cores limit the rate |
| By each source's own rate | Rejected. When producers leave half of the sources, the others would lengthen their runs although the cluster has the same load |
| 10 ms at a low mean rate, and 30 ms from 600,000 events/s per source on | Built first. But 16 sources on separate machines, at 10 million flights/s, had a median of 75 ms with 30 and of 65 with 15 |
| **The same, but at most 15 ms** | Chosen. By the cost above, 8 sources at 6 million/s take 1.2 more cores than with 30 ms; that was not measured. Two sources keep 10 ms, and a flood that waits for credit keeps the old interval |

With 16 sources, `ControlTrafficTest` counts 37,150 control messages a second, so its limit rose from 34,000 to 40,000.

## What the order holds

The Raft log has one entry per run. Each replica derives the micro-batches from it, by joining accepted requests up to `max_batch_events`.
A duplicate or refused request therefore leaves no short micro-batch.

In memory and in snapshots the order still has one entry per micro-batch, and consecutive ones share a record. An entry per run would make snapshots
smaller, but a checkpoint could then fall only between runs. Under `coded`, a run of 32 micro-batches takes 32 round trips, during which
there would be no output. The entries of earlier formats are runs of one micro-batch, so they need no migration.

## Any two of three syncs

The source's own disk is one candidate among the others, under the [hedge policy](hedging.md). An outcome echoes its copy's send time, so a copy
that lost to its hedge still measures its node, without any state at the source. The retry of refused outcomes was deleted: a lost outcome is a late copy.

**Wrong guess:** that copies could use the producers' time constant of 1 s for trying a slow peer again. After a source had been paused, its peer kept sending
copies to a sink for about 4 s. In seed 32 of the job-update simulation, that sink and that peer then failed together, and output stopped for 1.2 s. A failed trial costs a copy only one hedge,
so copies use 100 ms.

**Wrong guess:** that the tolerance of a hedge also suits the choice of a remote holder. On separate machines, one stall moved all producers to one source, whose link to the other carried only half
of their copies. It kept 35 of 50 runs a second on that link, at 120 to 177 ms, while a sink synced in 37 to 94, and results were 0.5 to 1 s late for 8 s. A tolerance of 0.3 times as much reacts only after a burst has been sent, so remote holders are now ordered by their unconfirmed bytes, and a record has at most about 2 MiB.
The producers had stayed because their hedges had spent the budget, without which they did not return. A return only to a clearly faster source did not help: a throttled wait is no sample, so the overloaded source never looked slow, and the debt of one hedge took 20 s to repay. A return without any condition made the trials of a slow source last up to 304 ms, since no hedge could end them. So a producer returns without budget once its oldest request has waited 100 ms, throttled or not.

## The backlog's cache

| Option | Outcome |
| --- | --- |
| A cache six times as large | Measured on 0.3.0: 6 million events/s recovered from a pause in 15 s instead of over 31. It only moves the limit |
| Payload off the heap | Not built. The decoders read arrays, so each dispatch would copy its runs back. A run is one large array, which costs the collector little |
| **Keep the oldest undispatched runs, drop copies first, and read ahead** | Chosen. A run that does not fit costs one read and one checksum |
