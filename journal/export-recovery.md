# The export's subscription, and restores

> Superseded, wholly or in part, by [export-bindings.md](export-bindings.md).

## Problem

The export shared `default` with `consume`, whose commits released results that never reached Kafka. It accepted a compacted topic,
which keeps one result per stream. After a restore it advised a new subscription, which wrote the retained results again.

## Subscription

The export creates `export:TOPIC`. Its position and transactional id keep the name `default`, so nothing in Kafka is migrated, the new
export fences an old one, and the ACL of the transactional id stays valid.

| For an export that has a position under `default` | Assessment |
| --- | --- |
| Move it, and leave `default` | Nothing reads `default` any more, so the upgrade ends in a full backlog |
| Move it, and delete `default` | Destroys the position of a consumer that does read it |
| Stay until `export:TOPIC` exists (chosen) | Nothing changes by itself. One command moves it, at the position in Kafka |

## Restore

The import is restored with the cluster, so it sends the lost events again. They get other offsets, micro-batches and predictions.

| Option | Assessment |
| --- | --- |
| Only a new topic | Every consumer must move, and still sees the events twice |
| Rewind to the offset at which the histories diverge | The export cannot know that offset, and each event that is sent again has two results |
| Always drop a result whose id the topic has | Needs unbounded state, and drops the result of a reused id |
| Compare by stream, id and label once, on request (chosen) | Bounded by the backlog. The events must be sent again first |

The first idea was to hash the topic's results. Hashing the cluster's instead bounds the memory by the backlog, whatever the topic retains.

With a real restore (backup at 5,000 events, 8,000 exported, then 4,000 imported of which 3,000 again), the reconciliation skipped 6,000
results and wrote 1,000. The topic had 9,000 records of 9,000 distinct ids.
