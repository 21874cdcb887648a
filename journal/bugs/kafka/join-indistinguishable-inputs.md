# Inputs that the join cannot tell apart

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

Found by a review of the journal, which listed them as limits. `JoinKnownIssueTest` has an expected failure for each row of the tables.

The join's output is a function of its records and their timestamps. Each row has two histories with the same records and
different correct outputs, so no rule is right for both. Only a further field, such as an id that is never reused, separates them.

| Records: events E, labels L, results R | One history | The other | The join |
| --- | --- | --- | --- |
| E1, E2, L | Repeated scans: both get L | The id was reused early: only E1 gets L | Labels both |
| L, E | L overtook its event | L's event was never read | Labels E |
| R, E | R overtook its event | R's event was never read | Pairs them, unless E's own result has arrived too |
| E1, L, E2, L | Two equal labels | A duplicate of the first | Labels both |
| E1, E2, L1, L2 | Each has its own label | L2 corrects the label of repeated scans | Drops both |
| E1, then over two windows with other ids' results, E2, R | E1 was never scored, and R is E2's | The export of this stream lagged, and R is E1's | Pairs R with E2 |
| E1, R, E2 by their timestamps | R is E1's, and E2's result is still due | E1 was never scored, and R is E2's, from a slow clock | Pairs R with E1 |

Likewise, results do not name their input partition, so concurrent events of one id in several partitions get no prediction.
A written label cannot be corrected, because the model's update cannot be withdrawn.

| Still open, without such a proof | Reason |
| --- | --- |
| Nothing is written during a backlog or an open transaction | An unread record can be an earlier event or label of any id. For an open transaction, waiting is the only safe choice. So it is for a backlog: producers choose the timestamps, so the last unread record of a partition can have the earliest |
| An id with over 200,000 records evicts the oldest | See [bug-join-evicts-backlog.md](join-evicts-backlog.md) |
