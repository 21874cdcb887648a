# Shards of a subscription

**Problem.** A service could not divide a subscription among its processes, except by listing streams in filters. Each process of a Kafka export received every result,
discarded most, and read the positions of the others to commit the lowest.

## Decisions

The rejected options were not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is a shard? | A filter by the stream's hash, with a position inside one subscription | N subscriptions with a common prefix: creation, deletion, expiry and certificates would not be atomic |
| Hash | Kafka's, since exports have stored positions by it | |
| Fencing | `OpenShards` stores a random token in the log, and reads and commits carry it | Fencing by `Subscribe` itself: a subscriber calls every sink, and repeats those calls all the time |
| Delayed openings | The sink adds the tokens that it replaces, and the log refuses a token that it has applied before | Preconditions from the client: one more call and a retry loop in each client |
| Lag limit | The whole subscription expires | Expiry per shard: the remedy is to create the subscription again, which ends the other shards anyway |
| An export's process | One subscriber for its set of shards. With all 8 it has no filter, so a sole export keeps its path | A subscriber per shard: results would leave offset order, and a transaction would need 8 positions |
| Existing exports | The second process divides the subscription in place. Kafka's records keep their format | A new subscription: it needs the admin certificate, and starts at the retained offset, not at the position. Dividing at every start: `consume` on a sole export's subscription would stop working |
| Checking the highest position of an export | A read without a token, which fences nobody | Checking only a writer's own shards: a position of 0.4.0 can hold another shard's result |

The export still omits the results of a shard that is ahead of its others after a rebalance, because Kafka's positions are ahead of the cluster's. It no longer reads the position topic while it runs.

## Bytes

`experiments/shards/run` with `PREVIOUS_CHECKOUT` at 0.4.0 and 10,000 events/s, on a machine with a load average of 60 to 190. The figures are the bytes that a process received from the sinks in 10 s, per event of the cluster.

| Version | No shards | Four shards, of 27%, 17%, 25% and 30% | Two exports |
| --- | --- | --- | --- |
| Exports of 0.4.0 | | | 11.8 and 11.9; 12.7 and 11.9 |
| One sink sends a large shard; rows unpacked | 11.7; 11.3 | 12.0, 8.2, 11.2, 13.5 | 21.9 and 20.4 |
| Also packed, with each stream name sent once | 13.0; 11.9 | 4.1, 3.2, 4.0, 4.9 | 7.1 and 6.7 |

The first version was a plain filter, for which both sinks send. It was not measured; it would have doubled the second row. So a filter alone made each of two exports receive more than before:
a filtered row took 42 bytes, against 11 in a packed micro-batch. A packed row of a shard takes 14 to 19 at this rate, with its offset and the headers of small responses.
The limit of 1/16 of the shards is an estimate: notices cost 200 messages a second per reader, and a dictionary up to 1 MB. The sinks' CPU time for packing was not measured.

In both runs, each shard reader was killed and restarted, a third export joined, an export and both sinks were killed in turn, and a paused reader and a paused export were replaced and then resumed.
The 1.8 and 1.3 million results were each stored once and in their stream's order, by the readers and in Kafka, through the change from two exports of 0.4.0.

## What failed

- **A wrong guess.** Five of 100 simulation seeds did not drain a backlog of 16 KiB in time. The guess was that shards advance one after another, since only the lowest position is advanced urgently.
  Advancing the 32 lowest changed nothing. A trace showed that the scenario's consecutive backups held the results, with every position at the end. For a while the scenario took backups only with a backlog of 2 MiB or more, which hid two delays.
  An oversized lease [ended late](large-models.md#faults). With that fixed, 1 of 300 seeds still failed: the urgent advance selected the positions at the retained offset, and a lease keeps that below all of them.
  So each cycle of the backlog took 500 ms instead of 100; output never stopped. It now selects the lowest positions, and 300 seeds pass with backups at every backlog size.
- **Lost events stopped a shard without results,** as they stop any filter until its reader has been told. `consume` commits only the end of a row, so that it can verify its file, and so never passed them. It now commits a skip, which leaves its last commit unchanged.
  An export writes a position that has only an offset.
- **A move to a new topic** found shards with different commits, and took that for another consumer. A first start now gives each shard its own position.
