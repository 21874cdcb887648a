# Several processes per Kafka connector

## Problem

A restart of the import or export stalled predictions for 6.6 s, and a second process only fenced the first. One
import was limited to one machine. The goal is a takeover within 1 s, exactly once.

## Who runs what

| Option | Assessment |
| --- | --- |
| Kafka's classic group protocol | `group.min.session.timeout.ms` is 6 s by default, and hosted brokers do not let users lower it |
| Kafka's consumer protocol | The broker sets the session timeout, to 45 s by default |
| Heartbeats in a Kafka topic | A further topic and further ACLs, so existing deployments would break |
| One lease per shard | The reads grow with the shards, and a process without a shard is invisible, so nothing rebalances |
| **Heartbeats as the cursors of producer ids** | No change to the server or to permissions. n processes make n * (n + 2) metadata calls per 100 ms, hence the limit of 8 |

The alternatives were judged from their documentation and not built. Liveness counts rounds instead of time, so a
failover of the controllers or a pause of the observer makes nobody look dead. Members can disagree for a round.
That is safe, since opening a shard's producer id, or the export's transactional id, fences the earlier owner.

## The import's cursors

| Question | Decision | Rejected |
| --- | --- | --- |
| Unit of ownership | 8 fixed shards, each with a producer id | An id per partition needs a connection and a thread for each of 500. A variable count needs a transaction over ids |
| Migration | The old id becomes an immutable origin in one cursor update, and a shard without a cursor starts there | Copying the offsets to the shards is not atomic |
| Stopping earlier releases | The origin is a format 2 cursor with a negative offset | A new first byte: they ignore an unknown cursor if the id has no events, as a new import's own id never has. A malformed format 5 makes 0.3.0 advise a new producer id, which sends everything again |
| `producer delete --allow-reuse` of the import's id | A random token in the origin is part of the shards' ids | Fixed names would continue at the old shards' offsets |
| The checks of the job and of the topic id after each fetch | The shards of a process share each call | |

## The export

It has one shard. Sharing one subscription would need a transactional id per shard, which existing ACLs do not
grant, a position per shard, and a commit of their minimum.

The first standby took seconds on an overloaded machine, mostly in code that it ran for the first time: at a load average
of 165, 1.4 s to read the position with a new consumer, 0.9 s to verify it with a first subscriber, and 0.9 s for
the first transaction. A standby now runs those steps once at its start, and keeps its consumer and producer.

## Dead letters

Kafka and the cluster have no common transaction, so a letter is written before the position passes its record, and
can repeat. It is written after the check of the job, since a record can be valid under a newer one.

## Moving to a new cluster

A cut without a pause and without repeats needs both imports to agree on future offsets, and 0.3.0's cannot stop
at any. So the procedure overlaps the imports, or else pauses for the start of one.

## Measurements

`experiments/kafka/measure-path.sh` on 22 cores that other work overloaded; single runs at 2,000 events/s. Every run had as many results as events,
and none missing. The figures follow the load average more than anything else, so they show neither the gain of preparing the standby nor a takeover within 1 s.

| Load average | Signal | Greatest latency before, ms | At the import's takeover | At the export's |
| --- | --- | --- | --- | --- |
| 111, standby not prepared | KILL | 322 | 1,030 | 3,458 |
| 102, standby not prepared | STOP | 519 | 1,901 | 1,167 |
| 145 | KILL | 873 | 2,943 | 6,046 |
| 131 | STOP | 1,600 | 3,660 | 6,339 |
| 104 | KILL | 909 | 2,105 | 2,998 |
| 48 | STOP | 269 | 796 | 1,490 |

Without a fault, p99.9 was 840, 1,065 and 224 ms at load averages of 118, 114 and 93. One import carried 147,000 and 445,000 events/s
(113, 73), and two together 312,000 and 300,000 (99, 64). The sharded import has not been timed against 0.3.0's.

The real import of 0.3.0 sent 1,000 records of 12 partitions, and this one exactly the next 500. The former then failed with "Invalid negative
offset", as it did on a producer id that only this release had used.
