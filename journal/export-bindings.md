# An export's bindings are stored, and only explicit commands change them

## Problem

The export inferred three things, and each inference had a case that lost results.

| It inferred | From | Loss |
| --- | --- | --- |
| Its subscription | Which subscriptions and heartbeats exist | It read `default` once its own subscription and heartbeats were deleted, and released another consumer's results |
| Its destination | The heartbeats of the last 5 s | While it was stopped, an export to another Kafka cluster counted as its move, and released results that the first topic lacked |
| The cluster of a result without a header | An offset stored at the upgrade | After a move and a backup under an earlier release, `--reconcile` matched the old cluster's results and omitted new ones |

`--reconcile` also only warned of results whose events the cluster lacked, after it had committed. A later resend then got a second result.

## Rule

A subscription belongs to one cluster, one history and one destination. A mismatch is a refusal. `--migrate`, `--move` and `--reconcile` each change one binding and exit,
so that none can stay in a service file and disable its check.

## Where the destination is stored

| Option | Assessment |
| --- | --- |
| In Kafka | The second Kafka cluster cannot see it |
| A field of the subscription, checked by each commit | Exact, but it needs a rule of the log, a field in the API and both clients |
| **The cursor of a producer id** | Opening the id fences the previous writer, so reading and writing it is a compare-and-set. No change to the server or to certificates |

The cursor cannot fence a commit of the subscription. So `BindingMonitor` releases an offset only after a read of the binding that began when that offset was in Kafka.
An old process that is paused between that read and its commit releases only results that its topic got while it was bound. The new export then has them too, or exits and names the offsets.
The cost is one metadata read per process and 100 ms, and a release that is up to 200 ms later. The latency of results is unchanged, since the read has its own thread.

The binding has the id of the result topic. The heartbeats had that of the position topic, so that a running export could continue in a topic that was created again.
That silently dropped every exported result, so it now needs `--move` too. The result topic's id can also be checked before a position topic is created in the wrong cluster.
The binding includes the subscription's creation token, so a name can be reused. The topic id is part of the heartbeats' group, which was unsafe without the binding:
otherwise a paused process of the old destination would share the new one's shards.

The first start binds. A subscription that release 0.4.0 exported is therefore unprotected until its export has started once.

## Positions without an owner

`--migrate` needs `--subscription`. It compares the last result with the cluster's, as every start does, and writes the owner, the history token and the stable offsets.
Its own fencing can complete a lost commit marker's damage, since it aborts the old writer's open transaction. So it reads the last stable offsets first, and checks the topic from there.
That alone missed the usual case: the transaction times out after 60 s, which an upgrade with a full stop exceeds. It also missed a migration that was killed after its fencing.
Storing the offsets before the fencing would have covered only the kill. The check now starts at the `AbortedSuffix` of each partition, which any later run computes again from the topic.
The suffix assumes that the previous writer partitioned by key. One with `partitioner.ignore.keys`, which had already lost the order of a stream, can get one aborted batch repeated.

A scan of the whole topic would also find aborted commits below that suffix. It was rejected without a run: after a restore, an aborted result without a committed copy at its offset
can have one at another offset, so the scan would write duplicates. It also needs 8 bytes of heap per retained result.

`--reconcile` accepts a position without an owner, since after a restore that position cannot pass the migration's check.

## Unmarked results and lost events

`--unmarked-results` is asked for only if such a record is at or after the subscription's position. If two clusters wrote unmarked results, neither answer is exact, because their records are equal in every byte that could differ. `foreign` then repeats and does not omit.

The refusal for lost events counts only records that pass the subscription's filter. The first draft counted all, and would have refused every reconciliation of a topic that two filtered exports share.
Abandoned records are stored like matched ones, so a repeated reconciliation needs no option and a reused id keeps its result.

## What was kept

The writer limit and the record `{"shared":true}` look like support for earlier releases. The first keeps a sole export within the one transactional id that its ACL names, and the second stops a
restarted 0.3.0 from repeating results. The key `default` for `export:TOPIC` stays for the same ACL.

kafka-clients 4.4.1 was not in the Maven repository, so the repair of lost markers stays. Kafka replaces a producer id after 32,767 transactions, and no public call commits a transaction of the former id.
A starting export would have waited behind one for ever, in the scan of `AbortedResults`. It now exits and names the tool that aborts it, after which that scan writes the results again.

## Independent check

Separate processes on one loaded machine, with brokers of Kafka 4.4 and about 350 events/s. Each run compared the ids that were sent with the topic's committed results.

| Run | Events | Outcome |
| --- | --- | --- |
| b5c4f279: two imports and two exports killed, a third export stopped; upgrade; the old programs started again beside the new ones | 19,060 | No gap, repeat or reordering in either topic |
| 769aab3: import and export killed, a second export stopped; upgrade; `--migrate`; the old programs started again | 44,300 | The same. A start without `--migrate` and a wrong subscription were refused, and the old programs exited |
| Another topic and a second Kafka cluster while the export was down; `--move` while it was paused | 53,920 | Both refused. The paused export exited. No gap; 837 results were in both topics |
| `--move-from` killed between its fencing and its first commit, repeated by two processes, and one of those killed | 30,300 | The old imports exited. No gap, repeat or reordering |
| `--move-from`, then a restore of the new cluster and `--reconcile` under load | 81,140 | Refused until the 5,245 lost events were sent again. No gap or repeat |

The request for the topic id costs nothing measurable. Three alternating imports of 4 million events with 2 features, from one broker, took 24.3, 24.7 and 25.9 CPU seconds with b5c4f279, and 26.1, 24.9 and 23.1 now.
They carried 243,000, 292,000 and 295,000 events/s, and now 255,000, 282,000 and 344,000; four shared cores limited that.

| Defect found | Fix |
| --- | --- |
| After an update that added a feature, the import refused a record with the earlier job's features, if the stream had categories and came from the key | The stream always counts as present |
| `kafka events` wrote the number 1067 for the exact category `01067`, which a CSV does not match | It writes the category's spelling |
| After an upgrade from 0.3.0, `kafka events` silently omitted the 4,540 events before the upgrade | It starts at offset 0 if the import's own producer id has events |

**Tests:** `ExportOwnerTest`, `ExportMigrationTest`, `ExportReconciliationTest`, `MoveTest` and `RecordFormatTest`.

## The migration reads the whole topic

`AbortedSuffix` missed lost results below a later committed one, and guessed the partitioner. `AbortedResultSearch` replaces it, and answers both objections to a whole scan.

- **Memory.** It reads a partition's committed and uncommitted records in step, and keeps only the aborted results whose copy it has not read yet.
- **Restores.** It writes an aborted result only if no committed one has its bytes, its offset or its event. With the same bytes, nothing is lost. In the other two cases it refuses:
  "aborted, and scored again after a restore" has the same records as "lost, and the id repeats". Only the cluster could tell them apart, and it has released those results.

A copy can also have been deleted by retention while the aborted record remains, but only in another partition. So the search refuses if Kafka has deleted records and any result lies outside its key's partition.

The price is two or three reads of the topic, once, and Read on it. `--reconcile` reads it once. Deleting `--migrate` in favour of that was rejected: its fencing can abort a commit whose marker is lost, below the subscription's position, where it compares nothing.

## Unmarked results of two clusters have no exact rule

Let the topic have one unmarked record for the event e, at an offset above the subscription's position, and let the restored cluster have an unconsumed result for e with other bytes.

| History | Right output |
| --- | --- |
| This cluster wrote the record before its restore, and e was sent again | Nothing |
| Another cluster wrote it, and this cluster's e is a new event with that id | The result |

Kafka and the cluster hold the same bytes in both. A topic can have any mixture of the two, and the releases that wrote it stored no cluster id in any record, position or transactional id.
So `--reconcile` refuses until the user answers, and `foreign` is the answer that omits nothing. A wrong `own` is refused if it leaves a record without an event, as it does when both clusters scored e; that message now names `foreign`.
