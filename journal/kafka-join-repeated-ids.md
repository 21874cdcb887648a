# Repeated ids in the label join

> Superseded by [The join requires unique ids](kafka-join-unique-ids.md).

## Problem

In 0.3.0 each record was matched when it arrived, and an id's first label applied to all its events for a window.
The tasks read the partitions of three topics at unrelated speeds, so the order of arrival means nothing.

| Input | 0.3.0 | Now |
| --- | --- | --- |
| An id is reused after its label | The new event got the old label | It waits for its own |
| Id 21 in two streams, labels keyed by stream | Both got the first label | Each gets its own |
| 300 ids with 3 scans each, half of the ids spread over partitions; real import and export | 292 of 900 had another scan's prediction | 0 wrong; 444 have none, and are counted |
| A label is corrected before its event is written | The first stood | The last stands |

## Order

| Option | Outcome |
| --- | --- |
| Order by Kafka timestamp, and decide on arrival | Not built. With the events E1, E2 and the labels L1, L2, the arrival of E1 and L2 alone looks complete |
| Also hold each label for a fixed time | Not built. A backlog skews the partitions by minutes |
| Watermarks from the input tasks | Not built. A processor cannot see its task's lag, and an idle partition needs a timeout, which is a guess |
| Wait until the group's committed offsets reach the end offsets, of the inputs and then of the repartition topic | Rejected for its second half. Output would come from a punctuator alone, and Kafka Streams fences a former owner only if it commits an offset |
| **Wait for the inputs so, then write a barrier record to the repartition topic** | Chosen. It is exact for any number of processes, and the task has consumed a record before it writes one |

Kafka Streams commits nothing for a partition with only aborted or deleted records, so a separate consumer checks
whether a record lies between the committed offset and the end.

Expiry follows the barrier too. Before, a window shorter than a backlog expired events whose labels were unread.
The price is that a label waits for every input partition: nothing is written while a backlog is read, or while
an input has an old open transaction.

Two processes joined 80,001 events of 2,000 ids, each reused every 2 s. One was paused for 18 s, the other
killed, and the labels topic gained partitions. Every event was written once, with its own label and prediction.

## Rules

| Question | Decision | Rejected |
| --- | --- | --- |
| Several events of one stream and id precede a label | It applies to all, as repeated scans need and 0.3.0 documented. If their labels differ, none is written | Dropping every repeated id. So an id that is reused *before* its first label is still taken for a repeated scan, if the labels arrive apart |
| A label's key | Its stream, unless it is the id or binary | Treating it as a stream only if one of that name was seen: a partition of the state sees a rare stream late |
| A label without a stream, and events in several | None is written. `--ids-span-streams` restores 0.3.0's rule | |
| An uncertain prediction | The event is written without one | Dropping the event loses a correct label. Only the quality figures use the prediction |
| Fewer results than events | Wait | Pairing the first ones is wrong when the export started after the first event |
| An event that is invalid, already labelled or never scored | Leaves a small entry, which takes its label | Its label would wait for the next event of the id |

Three inputs still give a wrong label. Each has the same records and timestamps as a correct input that 0.3.0 documented,
so a rule that drops one drops both. Only an id that is unique within two windows separates them.

| Input, with events E and labels L | The same records as | Dropping both |
| --- | --- | --- |
| E1, E2, L1: the id is reused before its label | Repeated scans | No repeated scan trains |
| L1, E2: E1 was never read | A label that overtook its event | Loses the labels of a faster pipeline |
| E1, L1, E2, L1: a duplicate follows the reuse | Two events with equal labels | Trains only on changed labels, which biases the model |

A result now has its own entry until a label, a further event or the end of the window pairs it.

## Cost

300,000 `freight` events, all labelled, as a backlog; 4 threads, one broker, 32 cores at a load average of 56 to 117.
The versions alternated, and the times include the start.

| | 0.3.0 | Now |
| --- | --- | --- |
| CPU seconds | 105, 78, 89 | 131, 112, 131 |
| Seconds | 43, 30, 24 | 57, 42, 34 |
| Bytes per waiting event in RocksDB's tables | 324 | 350 |
| Bytes per waiting event in the changelogs | 359 | 393 |
