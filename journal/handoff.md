# Moving the model to the rows

## Problem

Under `lookahead` every labelled row goes to the driving sink. At 1.5 million `freight` events/s, all
labelled, that sink received 154 MB/s, about the limit of its link.

## Design

| Question | Choice | Reason |
| --- | --- | --- |
| Who sends the models to the processors? | The sink, as under the other plans | A hedge needs no holder for its model, and the hop is not in the serial path. A piece with its model in one message would save a wake-up, and was not built |
| What does the sink get? | The model after each micro-batch, with the optimizer state | It can hedge any part of a run, at 1 to 2 bytes per event |
| What if a handoff is lost? | The sink also sends each run's first model | A loss costs one hop, and no timeout |
| What if a hop takes longer than the interval between runs? | A source whose rows wait for a model defers its next proposal | Runs grow until the chain keeps up. Not measured apart |
| A connection for the hop? | The existing one for small messages | Bulk messages already use four others |

The dependence scheduler was a queue, because every step depends on an update. It is removed;
`PlanSelector` now compares the utilization of each plan's serial resource.

## Figures

40 processors on 40 machines, 2 sources, 6 producers, 1.5 million `freight` events/s offered, commit
0d6ad19, on the machines of [fleet.md](fleet.md#third-campaign). One run of 8 s each; no result was wrong.

| Round trip | Label share | Plan | Delivered | p50 ms | p99.9 ms | Busiest sink, MB/s in | Bytes between nodes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 ms | 0.02 | `lookahead` | 1,492,000 | 53 | 113 | 56 | 297 |
| 2 ms | 0.02 | `handoff` | 1,490,000 | 52 | 91 | 51 | 295 |
| 2 ms | 1.0 | `lookahead` | 1,415,000 | 78 | 611 | 154 | 365 |
| 2 ms | 1.0 | `handoff` | 1,492,000 | 52 | 83 | 51 | 294 |
| 12 ms | 0.02 | `lookahead` | 1,470,000 | 148 | 252 | 73 | 298 |
| 12 ms | 0.02 | `handoff` | 1,473,000 | 159 | 216 | 74 | 303 |
| 12 ms | 1.0 | `lookahead` | 1,122,000 | 1,688 | 2,947 | 135 | 379 |
| 12 ms | 1.0 | `handoff` | 1,472,000 | 177 | 341 | 73 | 297 |

`coded` delivered about 6,000 of 100,000 events/s offered, at 2 ms and label share 1.0.

`handoff` wins at label share 1.0, and at 0.02 the two are within the noise. `auto` chose `lookahead` at
0.02, and `handoff` for 98 to 99.9% of the updates at 1.0. Its return to `lookahead` at round trips of
tens of milliseconds follows from the cost model and was not measured.
