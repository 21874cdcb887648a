# A second import replaced the offsets of a running one

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Two Kafka clusters had an empty topic `events`, and each got an import with the default producer id `kafka-events`.
Both started without an error. The first topic then got 1,000 records. After a restart of its import, the cluster had 2,000 events.
Two topics with one `--producer-id` have the same effect.

**Cause.** `ImportCursors.findOrigin` let an import replace the origin of another topic if none of its shards had an event yet.
The running import continued under the token of the replaced origin. Its restart stored a third origin, with new shard ids, and started at `--from` again.

**Fix.** An origin is never replaced. An import of another topic exits and asks for an unused `--producer-id`.
Fencing the shards instead would not suffice, since a running import opens them again until the new origin is stored.

**Test.** `ImportOptionCases.refusesTheProducerIdOfAnotherTopicWithoutEvents`.

**Cost.** A topic that is created again needs a new `--producer-id` also if its import had no event. The manual already required that.
