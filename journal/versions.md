# Barrier or versions, and where the updates run

## Problem

Micro-batch n must be scored with the updates of all earlier ones, and the main job has 3,000 updates
a second. That leaves 0.33 ms for each step of a serial chain.

Unless a line says otherwise: one 32-vCPU AMD EPYC virtual machine, ext4, 40 processors, 8+2, label
share 1.0, every result checked, commit `ec6aad5`.

## Barrier against versions

A barrier has one micro-batch in flight and waits for all k+r replies; `experiments/barrier` has the
patch. With immutable versions, pieces travel ahead of their model and decoding starts at the k-th
reply. Both ran the `coded` plan, in two alternating runs:

| Design | Updates/s, 400,000 events/s offered | Worst latency at 100 events/s, 1 of every group paused | Longest gap at the pause |
| --- | --- | --- | --- |
| Barrier | 250, 280 | 94, 92 ms | 34, 39 ms |
| Versions (chosen) | 660, 610 | 37, 31 ms | 22, 27 ms |

The patch keeps suspicion and hedging; without them the barrier would wait as long as the pause lasts.
Versions gain 2.4 times, and are still far from 3,000.

## The plans

`coded` needs a round trip per update. `lookahead` sends the labelled rows to the sink, which runs the
chain in memory. One run each; `coded` fell behind in all of them, and the others kept up.

| Features | `batch.max_events` | Events/s offered | `coded`: events/s, updates/s | `lookahead`: updates/s, p99.9 | `auto`: updates/s, p99.9 |
| --- | --- | --- | --- | --- | --- |
| 40 | 50 | 250,000 | 57,000, 1,140 | 4,979, 26 ms | 4,980, 29 ms |
| 40 | 500 | 1,500,000 | 420,000, 860 | 2,987, 36 ms | 2,986, 34 ms |
| 40 | 5,000 | 1,500,000 | 790,000, 550 | 882, 50 ms | 884, 47 ms |
| 1,000 | 500 | 60,000 | 31,000, 550 | 905, 42 ms | 921, 43 ms |

The load did not fill the micro-batches of the last two rows: they averaged about 1,700 and 65 events.

- `coded` takes 0.9 to 1.8 ms per update even on loopback. Across VMs, with a round trip of about
  4 ms under load, it gave about 232 updates/s, a lower bound like every rate printed under overload.
- The guess was that wide rows or large micro-batches would favour `coded`, by spreading the
  gradient's arithmetic. Neither did: the round trip costs more than that arithmetic.
- `coded` wins only in bytes. Sources send 826 per event against 1,142, and 19,400 against 27,300
  with 1,000 features.
- `auto`, the default, chose `lookahead` in all four rows. At 10 events/s it chose `coded`.

A sweep of the round-trip time is missing, because the machine's kernel had no `netem`.

## A measurement error

The first reading of `coded` was 434 updates/s where the table has 860. `bench` divides the measured
events by the time until their last result, and under overload that time includes the warm-up's
backlog. The loopback figures above for `coded` and the barrier divide all micro-batches by the whole
run. They include the rising load of the warm-up, so they are slightly low.
