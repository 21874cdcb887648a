# Losses in the Kafka connector

## Problem

In 0.2.0 the import noticed a loss only when an offset was out of range, so it skipped records with exit
code 0 in four situations. The export's transactions had no bound. Statements about Kafka are from the
sources of 4.4.0 and from runs against its broker.

## Import

| Situation | Decision | Rejected |
| --- | --- | --- |
| An unclean election reuses offsets | Store each partition's leader epoch and pass it to `seek`, so that the consumer asks the leader for the divergence. Varints keep 500 partitions in 4,096 bytes, up to offset 2^42 and epoch 16,382 in all of them | 12 fixed bytes allow only 339 partitions. Continuing without `--skip-deleted` hides the lost records that were never imported |
| The election removes only records that the import has not read | Store each partition's last observed high watermark with its leader epoch, and validate it with a separate consumer when a later epoch appears. These ends use the cursor's spare bytes, which suffice for about 250 lagging partitions | Keeping them only in memory forgets the loss at the restart that the report causes. Waiting for the periodic request would let one leaderless partition stop the others |
| A partition is added and trimmed | Only the first import starts at the earliest offsets; a later partition starts at 0 | |
| An open transaction under `--until-end` | The end is the high watermark, not the last stable offset | |
| Compaction | Report each gap in the offsets if the policy includes `compact` | Refusing compacted topics breaks those with unique keys. Batch headers would tell a transaction marker from a removed record, but only internal classes expose them |
| The topic is created again | Request the topic id after each poll that returned data, while the records are decoded | The consumer does not expose the id that it fetched by |
| Offsets after the last event were not stored, so their deletion looked like a loss | `OpenProducerRequest.cursor_update` commits a cursor without events | A `ProduceRequest` without events has no sequence number to deduplicate by. A consumer group's offsets expire |

With 3 brokers, 150 imported records, an unclean election that kept 50, and 150 new records, 0.2.0
imported 50 and exited 0. Now the import exits 1, and with `--skip-deleted` imports all 150, whether or
not it was running during the election.

Still undetected: records that were written and truncated after the import last saw the partition's end,
of which the new leader has no trace, compaction before a
change of the policy to `delete`, and a re-creation of which the broker that is asked has not yet seen
even the deletion. Still reported though harmless: transaction markers on a compacted topic, and aborted
records that were written and deleted while no import ran.

## Export

A transaction held everything that one poll returned, up to 16 MiB of results and several times that as
JSON. Under a quota of 1 MB/s, 0.2.0 failed with "Producer attempted to produce with an old epoch". A limit
on the time spent in `send` would not work, because the producer buffers 32 MiB. The size now starts at
32 KiB and follows the measured rate, and 1 million results took 134 s under that quota.

With the brokers killed and 100 results waiting, the export exits after 63 s. `send` reports a metadata
timeout through its future, and `close` waits without a timeout; both needed handling.

The position topic sets no `segment.bytes`, since brokers' policies have different minimums. It had
bounded the scan at a start, which now runs backward in growing ranges.

## Cost

Three brokers, 4 partitions of 3 replicas, 1 feature, all events labelled, on one 32-core machine at a
load average of 38 to 57. Thousands per second, start-up included; each pair is 0.2.0 and then the variant.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Import of 500,000, topic id checked before decoding | 154, 129 | 154, 135 | 153, 116 |
| Checked during decoding (chosen) | 157, 153 | 164, 120 | 145, 142 |
| Export of 2 million, transactions up to 4 MiB | 160, 117 | 196, 140 | 223, 137 |
| Up to 16 MiB (chosen) | 276, 238 | 246, 195 | 285, 228 |
