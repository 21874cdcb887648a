# The join requires unique ids

## Problem

Release 0.4.0 allowed an id to be reused, and guessed from timestamps and partitions which label and which result belonged to which event.
Seven pairs of histories had the same records and different correct outputs ([list](bugs/kafka/join-indistinguishable-inputs.md)), so no rule could be right.
The guesses also had to see all earlier records first. So nothing was written during a backlog, and one id could hold 200,000 entries in pages.

## Rule

Within two windows, an `event_id` names one event, one result and one label. An id's state is one record with three fields that are each set once,
so the order of arrival cannot matter, and the last of the three writes the event. Only expiry waits for the barrier.

| Question | Decision | Rejected |
| --- | --- | --- |
| A different event or label under a used id | An invalid record. The event that still waits is dropped | Keeping the first lets the order of arrival choose. In a backlog, the earlier event would get the later one's label |
| A second, different result | Ignored and counted | Treating it as a conflict: an identical repeat of an event is scored again, by a later model, and so are the events after a restore |
| A record of another stream, without `--match-streams` | A conflict, also for a label or a result | Ignoring a label's stream writes a wrong label before the other stream's event shows the conflict |
| `--match-streams` on existing state | Allowed: a lookup falls back to the key without a stream. Removing it is refused | Fixing it at the first start. The option is the remedy of a conflict, and a new application id repeats labelled events |
| `event_id` and `label_id` | Separate names, and a label has one of them | `label_id` defaulting to `event_id`: integer ids of scans and parcels collide, and `--share` would drop the labels of kept scans. Preferring one field of a label that has both loses the other's events silently |
| `--share` with `label_id` | Samples event ids, and keeps every label of a group | Sampling label ids: a result has no `label_id`, so all results would be kept |

## Repeated scans

A result has only the `event_id`, so events and results must meet in that id's partition, and a group's label is in another.

| Option | Outcome |
| --- | --- |
| A second repartition topic and processor, to which the scored event moves | Not built. The JSON is stored twice, a second set of stores needs its own barrier and sentinels, and a conflict that arrives after the move cannot stop the write |
| **The event stays. A small member record goes to the group, which sends its label back through the same repartition topic** | Chosen. One code path writes every event. The barrier waits for the inputs and then for the repartition topic, so it also follows the returned labels |

The returned label carries the hash of its event. Otherwise the label of a rejected event could reach a later event of the same id.
The members form a linked list in the arrival store, so adding one writes two small records. One transaction sends a label to all members, which bounds a group at 100,000.

The test with random arrival orders showed one order that matters: a group's label that has reached an event stays, although a contradicting one arrives before the event's result.
Withdrawing it needs the list of all members for two windows, and still loses the race against a result that is a little earlier. It is documented instead.

## Migration

A window of state can take terabytes, so an id is converted when a record, its expiry or the old queue of pending labels names it. Unread repartition records of the old format
are first appended to the old entries, because their ids may legally repeat.

| Stored for an id | Becomes |
| --- | --- |
| One waiting event | Its slot, with the prediction and the remaining window. Its label may name the id in either field |
| Events with their waiting labels | Written, by the old rule of timestamps |
| Several events without a label | A group without predictions |
| Waiting records of several streams | A slot per stream with `--match-streams`, one group with `--ids-span-streams`, and else a refusal. The stored state does not show which the producers meant |

The conversion of one id is one transaction. An id with 90,000 events and their results, near the old limit of 200,000 entries, was converted and written within the default timeout of 10 s.

## Checks

All runs had separate processes, one broker and 4 cores of a busy machine.

| Run | Outcome |
| --- | --- |
| Release 0.4.0 stored 26,900 events, 20,000 of them under one id, and was killed with 17,769 unread offsets of its repartition topic. One new process continued with its stores, and a second from the changelogs. The first was then killed | 65,900 of 65,900 events written once, with their labels. Each had its prediction, except the 20,900 of repeated ids. Release 0.4.0 then refused the state. A second run, with 90,000 events under that id, wrote 135,900 of 135,900 |
| Two processes, `--match-streams`, a window of 15 s, a backlog of 80,000 events and 36,000 live ones. The records were shuffled, 60% had a `label_id`, and 10% were repeated. Four kills and a pause of 14 s | The 104,564 events with a label were written once, and the others expired |
| One label for 100,000 waiting scans | All written after 4 s, without a fencing |

A backlog of 200,000 events with 40 features, each with its result and label, on 2 threads; the versions alternated, and the times include the start:

| | 0.4.0 | Now |
| --- | --- | --- |
| CPU seconds | 90, 84, 92 | 73, 68, 75 |
| Seconds | 45, 40, 50 | 38, 32, 39 |

The disk space per waiting event was not measured again. Its JSON is stored as before, and its result no longer has an entry of its own.

## What remains

The join cannot detect the reuse of an id whose earlier event it never read: the records L, R, E are also those of a label that overtook its event.
Writing at once extended this to an event that it had not read yet, for any time between the two uses, since a backlog can contain both. The review below got 200 wrong labels that way, from producers that kept the rule.

| Option | Outcome |
| --- | --- |
| Every match waits for a barrier | Exact for all that Kafka has, but nothing is written during a backlog, as in 0.4.0 |
| Drop a match whose timestamps are over a window apart | Loses the labels of a backfill, whose results are exported long after the events' timestamps |
| **Only such a match waits for a barrier** | Chosen. Timestamps decide when an event is written, and never whether. Two uses that keep the rule are that far apart, and by the barrier the second event has caused its conflict |

No rule removes the rest. A label whose own event is not in Kafka has the records of a late label of the waiting event, and a reused `label_id` has those of further scans.
A reuse within two windows breaks the rule, and is reported once both events are read; to write nothing wrong before that, every match would have to wait for two windows.

## Independent review

The scenarios ran on separate processes and one broker, and compared the output with their own list of expected events, or with release 0.4.0.

| Scenario | Outcome |
| --- | --- |
| Import, cluster, export, two joins with `--match-streams`, and a second import. 21,458 shuffled records with repeats, `label_id` groups, seven forms of ids, and random keys and timestamps. Three kills, and one deleted state directory | 10,608 of 10,608 events written once, each with its label and its first prediction. The cluster returned one labelled result for each |
| A window of 6 s, with labels in a transaction that stayed open for 20 s; late labels; conflicts; a reuse after two windows; 20 s of downtime | As documented. A late label of a `label_id` counts as `unmatched_labels`, and the manual now says so |
| 200 ids reused after 20 s of downtime, with a window of 6 s, and the later events behind 30,000 others in their partition | **All 200 earlier events were written with the later ones' labels**, before the 200 conflicts were reported. Release 0.4.0 separated such uses by their timestamps. Only timestamps or a wait for the barrier could, and the rule excludes both. The manual had named only the opposite order |
| Ten labels at once, each for 90,000 waiting scans; then 36, each for 50,000 | Applied without a fencing |
| 0.4.0's state with two events of an id that are three windows apart | Both got the later label, where 0.4.0 expires the first. Fixed: the conversion applies that part of the old rule too |
| 0.4.0's state with an event and another stream's result, under `--ids-span-streams` | The event got that prediction. Fixed: it gets none |
| `--match-streams` added after a `label_id` had its label | A different label was no conflict, and reached the later scans. Fixed: labels and members find a group in the same way |
| A new `label_id` that equals the id of an event in 0.4.0's state | That event gets the label. The state does not show whether it is a parcel's first scan, so this is documented |

`joinsAnEventOnceAlthoughAnAbortMarkerIsLost` had been given `--skip-deleted`, because its fencing erases the transaction's outcome. No test then showed that a join process
repairs a killed one's abort marker without that option. The test now aborts the transaction with a single request, which keeps the outcome as a timeout does, and passes no option.
`JoinErasedOutcomeTest` has the fencing, and also requires the exit without the option.
