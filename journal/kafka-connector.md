# Kafka connector

## Problem

A connector can be killed between any two steps, and no transaction spans Kafka and the cluster. So each
direction must store its position in its destination, atomically with the data.

## Import

The partitions' offsets are the producer cursor of each request. Offsets in a consumer group would be a
second commit, and a kill between the two repeats events. The cursor's 4,096 bytes limit a topic to 500
partitions. It includes the topic id, since a re-created topic reuses offsets.

## Export

| Position stored in | Assessment |
| --- | --- |
| The subscription alone | A second commit: a kill repeats a transaction |
| A consumer group, with `sendOffsetsToTransaction` | Atomic, but such offsets expire after 7 days without a commit, and then look like a first start |
| The last record of the result topic | Subject to retention, and spread over partitions |
| A compacted topic, in the same transaction (chosen) | Atomic and permanent; costs one topic |

The position record is the last result itself, so a restart can compare it with the cluster's. It is read
up to the high watermark, not the last stable offset, which another export's open transaction can hold
before our record.

A SIGKILL and restart of the broker during an export stalled it, and the same process then finished:
the topic held 4,530,984 records with as many distinct, consecutive offsets.

## Import speed

1,010,328 flights records of about 900 bytes in 4 unevenly filled partitions; one broker and 30 processors
on a 32-core machine at a load average of 84 to 148. Three alternating runs, in events/s:

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| JSON decoded on the polling thread | 46,000 | 68,000 | 91,000 |
| Decoded in parallel | 70,000 | 80,000 | 99,000 |
| Also `max.partition.fetch.bytes` of 8 MiB instead of 1 MiB (chosen) | 104,000 | 139,000 | 155,000 |

Decoding was the first guess and gained less than the fetch size did.
