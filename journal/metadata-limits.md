# Bounding the metadata, and deleting producer ids

## Problem

Checks of 0.2.0 exhausted the controllers' 512 MiB heap, and again after each restart: with about
2,800 retained imports of 16,384 features, and with about 80,000 producer ids with 4,096-byte cursors.
Reading `MetadataSnapshot` field by field found three more that clients can grow: subscriptions, the
row ranges of partly rejected records, and result spans, one per 64 KiB of `backlog.max_bytes`.
Sessions grow only with the node ids that an operator configures, and have no limit.

## Where the limits are checked

| Option | Result |
| --- | --- |
| In the proposer, before it proposes | No format change, but its replica lags, and each node can queue 32 MiB of commands |
| Constants in `MetadataState` | Exact, but a replay would refuse stored proposals that were acknowledged |
| In each proposal (chosen) | Exact, about 40 bytes per proposal, and a release can change the values |

Producer ids are limited in bytes. A count that is safe with full cursors would admit 3,800 ids; 16 MiB
admits 57,000 with short names and no cursor. New ids stop at 16 MiB and longer cursors at 20 MiB, so
an id that was just opened can still commit its first cursor.

A refusal is `OUT_OF_RANGE`. Clients retry `RESOURCE_EXHAUSTED` for 30 s and then report an unknown
outcome. Refused import tokens are recorded, because a hedged attempt on a paused sink could otherwise
apply an import after its client reported the refusal.

## Deleting without duplicates

Removing the map entry opens three ways to duplicate events:

| Case | Rule |
| --- | --- |
| A delayed request with epoch 1 and sequence 0 matches the id when it is opened again | An absent id has one epoch above that of every deleted id, so epochs never repeat |
| A service manager restarts the fenced `produce` or `kafka import`, which starts at sequence 0 | A tombstone makes the open fail, unless the operator passed `--allow-reuse` |
| A delayed deletion removes a reused id, or its later tombstone | The request names the epoch and sequence that it expects |

Tombstones with full names would free little, and ones that expire would only postpone the duplicates.
A Bloom filter never fills, but cannot remove one id and refuses more and more unused ones. A sorted
array of 64-bit hashes takes 8 MB at its limit of 1,000,000. These alternatives were not built.

## Deleting a subscription

A hedged deletion can commit after its call has returned, for example when one sink repeats its proposal
after a controller failover. It would then delete a new subscription of that name and release its results.
This was found by reading, and reproduced by repeating the request.

| Option | Result |
| --- | --- |
| Cancel the other attempts | Done, since gRPC had ignored the Java client's `cancel(false)`. It cannot recall a queued proposal |
| Identify a subscription by the index of the proposal that created it | A replica that replays a log of 0.2.0 would differ from one that restores its snapshot |
| **The client's random `creation_token`, which the deletion expects** | Chosen. It is 0 in all earlier data |

A delayed creation can still restore a deleted subscription. That loses nothing, but retains results until
it is deleted again. Preventing it would need tombstones.

## Check on a cluster

One run on a shared 32-vCPU machine, code 2+1, 16,384 features, default heaps. With one sink and all
processors killed, the 64th import and the 57,457th id were refused; the cluster restarted in that
state and served. In another run `producer list` took 7 s for those ids, and
`producer delete --prefix` 30 s. Killing only a sink refused none of 300 imports: a source then
holds the results' second copy, so checkpoints advance.

## Repeated changes

The [release check](release-check.md) saw a freeze apply twice. Its first attempt waited 7 s in a partitioned
connection, while the hedged attempt succeeded and 20 other changes evicted its receipt, one of 16.

| Option | Verdict |
| --- | --- |
| Keep 1,024 receipts | Done, at about 25 bytes each, but it only narrows the window. The count is in the proposal's limits, so that stored proposals apply as they did |
| An expiry time in the request | Rejected: clocks need not agree |
| The client reads the order's length first, and sends it as `min_batch` | Done, for one more call. An unknown token whose `min_batch` precedes the oldest receipt is refused, since it may have been applied |

A job update was already safe through its expected epoch. A client of 0.2.0 sends no `min_batch`, and has only the
1,024 receipts. A refused change is still remembered for only 1,024 further refusals.
