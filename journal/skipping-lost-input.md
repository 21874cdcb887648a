# Skipping lost input

**Problem.** After the loss of both copies of 8 records, 450,000 later events could never be scored, and the only remedy was a new cluster.
[Naming the loss](bugs/monitoring/lost-input-is-not-named.md) stops the growth, but not the wait.

Omitting the lost micro-batches is easy. But their update may already be in a model, and the sinks run up to 500 ms ahead of the checkpoint, and ahead of each other.
Scoring the later events again without that update would give one offset two results.

## Design

1. A sink opens a *survey* in the log, and every sink stops computing when it applies that.
2. Every source and sink answers which input, results and models it has.
3. The sink proposes marks for entries of the order. The start of any node cancels the survey, since it may bring a disk back.

The number of skips is part of each stored result's key and of each message that can enter a result. History tokens change from the first changed offset on.

## Options

| Option | Outcome |
| --- | --- |
| Discard every result after the loss, and recompute | The simplest, but changes results that subscribers have stored |
| Refuse unless every sink is exactly at the lost entry | Another pair passes it whenever the update arrived and the pieces did not, so a cluster with several pairs would stay stopped |
| Move the cluster's checkpoint past the loss | Needs one round per lost range, and with three sources the ranges interleave. It also needs a second implementation of job updates and placeholders |
| Verify the nodes' incarnations, without stopping the sinks | A read error can end, and a paused processor can reply, without any restart |
| Start a `Lineage` segment | Its term would be that of an earlier leader, which `HistoryGuard` takes for a contradiction. The skip's token is combined with the segment's instead |
| Score dependent events with the model from before the loss | Their version would be lower than that of earlier results of another pair, and no replay could confirm them |
| Send skipped ranges as a kind of result | A client of 0.4.0 needs an error anyway, and both clients' merges would change. The call ends with `DATA_LOSS` instead, and new clients reopen it |

## Wrong guesses

- Surviving results after a lost update looked rare. In the simulation, 11 of 12 power losses with a subscriber that does not commit had them: they are written after 500 ms, and the checkpoint follows 50 ms later.
- A skip first counted like any rejection, which needs both sinks of the pair. With one sink unresponsive, each range took 2 s. A skip is committed, so one sink's status now suffices.
- Found by reading: a sink could end a call at an offset that it had not yet sent, after passing another stripe's micro-batches. A client that continued there would have dropped results. The error now waits for that response.
- Found by reading: a worker that started before a skip would have sent its model with the replica's later position. A holder's dispatch stages now have a network that sends nothing after a skip.

## Checks

`SkipLostScenarioTest` compares every result with a reference run, under every plan, with 1 to 3 pairs, restarts and a returning disk.
On 10 processes under 4,000 events/s, both sources lost their disks three times. Of 254,000 acknowledged events, 280 were skipped, the subscriber was told exactly those, and output caught up within 1.3 s of the command.

**Cost** while nothing is lost: a few field comparisons per message and per entry, and no further message or stored byte. The throughput was not measured again.
