# When to send work twice

## Problem

Parity hides r failures of a group. Beyond r, and when the node that should take a record's second
copy stalls, the work must be sent again: a hedge. A short delay shortens the pause, but a loaded node
looks like a dead one, and hedging then adds load when there is least room for it.

## Second copies: silence, not lateness

| A copy is sent to another node when | Copies sent twice | Events/s |
| --- | --- | --- |
| Its confirmation is late | 61% | 400,000 |
| Its receiver has been silent (chosen) | 7% | 570,000 |

28 saturated VMs, one run each; the second also had larger batches ([throughput.md](throughput.md)).
The wrong guess was that lateness identifies a bad node. On a saturated link every record is late,
and the hedges saturate it further.

## Micro-batches: `hedge.max_delay_ms`

The delay is eight round trips, between a fifth of the setting and all of it. The first default was
20 ms, which hedged 18% of the micro-batches on a congested network.

The sweep: one 32-vCPU AMD EPYC virtual machine, ext4, 40 processors, 8+2, 1.5 million events/s, label
share 0.02. Each new cluster ran 13 s without faults, JIT warm-up included, and then 7 s with
`--fault pause --fault-count 3`. Every result was right. A cell lists one or two runs:
the first at `b6794a3`, the second and the last row at `ec6aad5`.

| Setting, ms | Hedged without faults | Hedged with 3 of every group paused | Longest output gap then, ms |
| --- | --- | --- | --- |
| 5 | 6.4%, 4.5% | 9.5%, 2.4% | 24, 20 |
| 10 | 1.9%, 0.21% | 0.22%, 0.53% | 20, 36 |
| 20 | 0.17% | 0.21% | 22 |
| 50 (chosen) | 0.02%, 0.10% | 0.18%, 0.41% | 23, 29 |
| 200 | 0 | 0.48% | 36 |

The expected trade-off hardly appears. Waste falls steeply with the delay, but the pause differs no
more between settings than between two runs of one. A processor that owes a reply for 20 ms is
suspected, and a run with more than r suspects is hedged at once, whatever the delay.

The delay decides only what suspicion cannot see, such as a restarted processor that answers pings
but has lost its pieces. The simulation found a 50.8 ms pause of that kind, so an attempt with no
parity left waits at most half of the setting ([simulation.md](simulation.md)). That case is the reason
not to choose 200, and the congested network is the reason not to choose 20.

With 50, a 10-minute run at 1.5 million events/s hedged 714 of 1.87 million micro-batches.

## A budget that leaked

On saturated VMs, hedges reached 20 to 43% of the micro-batches against a budget of 10%
([fleet.md](fleet.md)). One unit of budget paid for a whole run, the balance stopped at zero, and the
runs behind the oldest were free. `CongestionTest` reproduces it with a bandwidth limit per sender.
Results delivered in 3 simulated seconds, and hedges per dispatched micro-batch in the last half:

| Saturated link, two seeds each | Before | Every hedge charged; 400 ms backoff in debt (chosen) |
| --- | --- | --- |
| Manifests, 2.5 MB/s | 158,938 (91%), 50,896 (185%) | 218,949 (10%), 87,350 (28%) |
| Manifests, 1.5 MB/s | 77,833 (157%), 30,387 (278%) | 122,371 (15%), 43,983 (41%) |
| Pieces, 6 MB/s | 185,356 (8%), 155,872 (26%) | 185,356 (8%), 154,500 (17%) |
| Pieces, 4 MB/s | 102,923 (31%), 82,172 (34%) | 106,756 (9%), 71,895 (51%, the standby drove too) |

The test keeps the first seed of three rows; the second seed shows that the budget can still be
exceeded. A first version backed off only while replies kept arriving. It failed on a slow link, where
one message takes longer than the hedge delay and so looks like silence. With queues of over a second,
neither version holds the budget. A run without slack keeps its short delay even in debt, for P5.
