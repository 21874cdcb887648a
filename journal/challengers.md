# Challengers

## Problem

Trying another learning rate on live traffic took a second cluster. The first attempt, with [large models](large-models.md), stopped at a contradiction:
a challenger in the checkpoint needs a table of its own there, and makes the checkpoint wait for a thread that results must not wait for.

## Where the state lives

Only the last option was built. The others are assessments from the code.

| Option | Assessment |
| --- | --- |
| In every checkpoint, as part of the deterministic state | Survives everything, and a promotion is only a name. But a slow challenger holds back the checkpoint, and so the release of input and at last the sources. Snapshots, history and backups grow fivefold, and a sink that is behind must fetch five tables |
| In memory, restarting whenever a micro-batch is missing | `replay` could recompute it from two batch numbers. But a sink that stalls for 50 ms adopts the other's checkpoint and never sees those rows, so comparisons would last minutes |
| **In memory, tolerating gaps; a promotion orders the model itself** | No result or checkpoint depends on it. The entry has a job and a `restored_model`, which the log, the tables, the history, skips and backups already handle. `replay` needs the exported version, as for an import |

The price is that a restart of both training sinks restarts the comparison. Starting from the served model makes that cheap: no candidate has to learn from zero, and the question "what if I switched now" is the one that a user has.

Gaps would favour the served model, which misses nothing. So it is not in the comparison: a copy with its optimizer is, and misses the same micro-batches. That costs one more model.

`coded` and `handoff` send the sinks no rows. Sending them beside those plans would cost the same bandwidth as `lookahead` and train twice, so challengers select `lookahead`, as hashed columns do.

## Late labels

Evaluating all candidates just before each update treats them alike, but is not fair. On the flights, `sgd` at 0.01 has 0.4434 without a delay and 0.6581 with 6 hours.
In `ComparisonTest`, where the label rate switches faster than labels arrive, the faster rate wins by over 0.2 before the update, and loses by over 0.2 as served.

| Option | Assessment |
| --- | --- |
| Score every event with every challenger | Exact, but 19 reply bytes per event and model, and each label must carry five predictions |
| Evaluate at arrival, and train one delay later | Hours of labelled rows: 32 GB for 4 hours of the main job |
| A `label_delay` in the job file | The default would recommend the wrong challenger |
| **Snapshots as old as a measured delay** | Two more arrays per candidate. One age stands for all labels, within a third of the median delay |

Events have no time, and the training rows no ids. But a `served_prediction` repeats 64 bits that the sink has produced, so the prediction is its own key. The meter keeps the 32,768 with the lowest hashes.
At 1.5 million events/s with 2% labels and after a week, that is about 15 matches in 4 hours for one sink pair, and more before.

The first rule used the older snapshot always. With labels in daily bursts that is one burst too old, so a snapshot's age now counts from its last update.

## Cost

`experiments/challengers/ComparisonBenchmark.java` gives the thread's CPU time for four challengers with late labels, which is five updates and ten evaluations of each label.
The rows are unpacked, and the machine was busy with other work. The ranges cover three rounds after a first one.

| Job | Labels per micro-batch | µs per label |
| --- | --- | --- |
| 40 features | 10 | 1.2 to 1.9 |
| 40 features | 500 | 0.6 |
| With 5 hashed columns, 10 crosses and 2^22 weights | 10 | 14 to 17 |
| The same | 500 | 7.5 to 9.4 |

The main job has 30,000 labels/s, so its challengers take 5% of a core, or half a core with hashed columns. With every event labelled, the hashed job's challengers omit most micro-batches.
One thread per candidate would raise that limit fivefold; it was not built. The latency of results beside challengers was not measured on an idle machine.

## On a cluster

`experiments/challengers/promote` runs four challengers of 2^22 weights with TLS, on sinks with the smallest accepted heap. It promotes one under load, restores a backup, and promotes another.
`replay` agreed with all 1,501,000 results, and `trained_ratio` was 1 before each promotion. On the overloaded machine, the two commands took 12 and 7 s.
