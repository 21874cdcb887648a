# Stale commands and wrong clocks

## Problem

A check of 0.3.0 found that a commit of a deleted subscription's subscriber moved the new subscription of that name,
and that a creation which had waited in a paused sink restored a deleted subscription (5 of 5 each). Clients
hedge every call, so a second attempt that arrives arbitrarily late is normal. Every command was then read for this.

| Command | In 0.3.0 | Now |
| --- | --- | --- |
| `CommitPosition`, a continued `Subscribe` | Named the subscription, or its filter | Carry the creation token |
| `CreateSubscription` | Restored a deleted one, and applied after a reported refusal | Only the first attempt with a token can create |
| `DeleteSubscription` | Safe, unless the token was absent or 0 | The sink supplies both tokens |
| `OpenProducer` | Restored an id that was deleted with `allow_reuse` | Only the first attempt with a token can create |
| `CursorUpdate` | Restored an earlier cursor, as its comment said | Numbered by the producer |
| `ChangeModel` | An attempt applied after another was reported as invalid, such as a rollback to a version that came to exist | The refusal is committed first |
| `CommitRecord`, `DeleteProducer`, `AddHolder`, `OpenSession` | Compare an epoch, sequence or holder list that never repeats | Unchanged |
| `ReportSinkProgress`, `SkipResults`, `SaveExport` | Ordered by the sink's session, or true for any instance | Unchanged |

`StaleCallTest` fails on 0.3.0 in 5 of 5 cases. The Python client of 0.3.0 was run 5 times in each of four cases: a stale commit with a
filter, without one, through a paused sink, and a delayed creation. It changed the wrong state 20 times on nodes of 0.3.0, and never on the new ones.

## Delayed creations

| Option | Consequence |
| --- | --- |
| The creation expects the cluster's count of deletions | No list, but deletions of other names force retries, and the token that 0.3.0's clients send is unused |
| Tombstones of deleted tokens | Misses a creation that returned an existing subscription, or was refused |
| **The last 4,096 tokens of all creations, and the client's count as a lower bound** | Exact for new clients, and for 0.3.0's within 4,096 creations. 32 KiB, and one more read per creation |

`OpenProducer` has the list but no bound. An attempt that is 4,096 openings late can restore an empty id, which has no events and no cursor.

## Clients without a token

| Option | Consequence |
| --- | --- |
| Take the token from the sink's replica on arrival | After a pause, the replica may catch up before the request is read |
| Refuse a commit past what the subscription has delivered | The other sink may have delivered it, and a commit past lost results is documented |
| **The token that the connection opened** | Covers 0.3.0's subscribers, which have one connection per sink for both calls |
| **Else read the current state, then drop the call if it was cancelled** | Covers a paused sink: the clients cancel the other attempts. Costs one more commit |

A connection does not adopt a token from a commit, or a client that only commits on it would be refused forever.
What remained for 0.3.0's subscribers, and is [now refused](bugs/clients/commit-without-token.md), is a commit on a connection that has not opened the subscription: one that was established
later, or the one to the other sink. With the subscriber's sink paused during the deletion, 0.3.0's Python client moved the
new subscription through the other sink in 2 of 2 runs, and the new client in none.

## Model history

One sink's clock, 2 hours ahead for a moment, expired 42 of 43 periodic versions.

| Option | Consequence |
| --- | --- |
| Keep a count per tier instead of a duration | Two sinks whose clocks disagree cross an interval boundary at every other checkpoint, and evict the week in minutes |
| Limit the step between checkpoints | The same, more slowly |
| **A logical clock that each sink advances by its monotonic clock** | No wall clock is read. It stands still while no sink runs, so versions are kept longer |

The clock starts at the last wall time that 0.3.0 stored, so stored expiry times keep their meaning. A clock that is
behind also made `--at` select a newer version than requested. The list cannot show which of two clocks was wrong, so that is refused.

## Differing configurations

With one processor on another job, and one controller and a third source on a file that the others lacked, all 11 nodes of 0.3.0 were healthy.

| Option | Consequence |
| --- | --- |
| Refuse the handshake | A source with another job would wait instead of exiting with its message, and neither side knows which is wrong |
| Record the nodes in the metadata | Processors do not follow it, and earlier clusters have no record |
| **Compare digests in the handshake, and let the minority fail `/health`** | No effect on the data path. Processors do not count, or a fleet would outnumber the other nodes |
