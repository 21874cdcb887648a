# The label join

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
| Several labels | The first stands, because an update of the model cannot be withdrawn | |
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
