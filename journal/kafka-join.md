# The label join

> Superseded, wholly or in part, by [kafka-join-unique-ids.md](kafka-join-unique-ids.md).

## Problem

A label arrives hours after its event and has only the id. Training needs the features, which are in the
events topic, and the quality figures need the served prediction, which is in the results topic. The three
topics are read at unrelated speeds.

## Decisions

| Question | Decision | Rejected |
| --- | --- | --- |
| Join operator | One processor over the three inputs, repartitioned by id | Two windowed joins of the DSL give the cross product for a repeated id or label |
| Clock | The time during which a partition has been running, stored with its state | Under stream time, one fast input or one wrong timestamp expires the others. Under wall-clock time, a restart expires events whose labels are unread |
| Stores | Small entries by id, and the JSON by arrival time, which is also the expiry index. Every other access is a point lookup | A window store drops segments without telling what expired. JSON inside the entries is logged again at each change |
| Stored event | Its JSON, so that fields of later jobs survive | Packed features of the current job |
| After a kill | Kafka Streams' transactional stores keep the local state | By default it is discarded and a whole window is read from Kafka |
| Several labels | A written label stands, because an update of the model cannot be withdrawn. See [repeated ids](kafka-join-repeated-ids.md) | |
| Deleted input | The main consumer reports an offset that is out of range, as in the import | Comparing the committed offsets at the start misses a deletion while the join runs. Gaps between offsets are also transaction markers |
| Class path | Kafka's and RocksDB's jars are in `lib/kafka`, which only `ecstream kafka` loads | |

The alternatives were judged from their semantics and not built.

## Disk

1,050,058 waiting `freight` events of 908 bytes took 422 MiB locally (Zstandard) and 363 MiB in the changelogs
(LZ4).

## Speed

With 4 threads at a load average of about 50, a backlog of 1 million events, results and labels took 40 s and
212 CPU seconds (one run). The profile is flat: each joined event causes about ten Kafka records, in the
repartition topic, the changelogs and the output.

## Storing the backlog ends

Detecting a truncation of unread input needs the last observed end offsets, also after a restart. Kafka
Streams owns the metadata of its committed offsets, and a file in the state directory does not follow a
partition to another process. So they are the offsets of a second consumer group, which include a leader
epoch and need no further rights.

## Losses and stalls of 0.3.0

| Fault | Decision | Rejected |
| --- | --- | --- |
| A partition without a committed offset started at its earliest record, so a trimmed one lost input silently | The topic `APPLICATION_ID-inputs` stores the first start's offsets. Any later partition starts at 0 | Committing the first offsets to the group fails while it has members, and stores no topic id |
| A topic was created again | The same topic stores the ids, and each poll with records is followed by a check | Offset metadata is deleted with the topic. A periodic check lets records pass that a reset would repeat |
| `group.protocol=streams` builds its own consumer, without the loss checks | The join always uses `classic`. A group that 0.3.0 ran under `streams` continued | |
| Local state older than the changelog's tombstones (KAFKA-19943) | A sentinel key is replaced after each change. Two sentinels show a missed tombstone, and Kafka Streams restores the task in full | `state.cleanup.dir.max.age.ms` uses the directory's modification time, which every close refreshes (KAFKA-20805) and no commit does. A time in a file is wrong after a kill, which returns a store to its last flush. Ignoring inconsistent entries alone would still write a stale event twice |
| A shorter window expired everything in one transaction | A tick works for at most 1 s over all partitions | A count per tick is too low for 30,000 events/s or too high for large events |
| An event above 1 MiB failed in the producer | It is an invalid record, measured with its label, since escapes can triple the text | Removing unknown fields would change the output silently |

A state directory of 0.3.0 has no sentinel, so the first start restores it from the changelogs. The sentinel is
replaced up to 250 ms after a change, so a store is taken as complete if compaction has removed exactly the
tombstones of that interval and none after it.

With 1.5 million waiting events, one thread and the window cut from 1 h to 1 s, 0.3.0 was fenced repeatedly and
committed nothing in 90 s. On the same state, this release restored the changelogs and had expired every event
71 s after its start, unfenced (one run, at a load average of about 100 on 32 cores).
