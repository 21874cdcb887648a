# What job init derives

[default-quality.md](default-quality.md) has the later changes to the intercept, the scales, the rate and timestamps.

## Problem

`job init` standardizes with the statistics of the file that it sees, and 0.2.0 wrote `sgd`. A
timestamp leaves that range for good, and seasonal columns leave it for months. An SGD step moves the
margin by `learning_rate * batch size * x^2` times the mean residual, so training oscillates once
|x| is near 10, long before the clip of 100 applies.

## Options

Progressive log loss from a NumPy implementation of docs/reference/model.md, with micro-batches of 500. The job
is derived from all rows or from the first ones, and then runs on all rows.

- Flights: the 336,776 rows of docs/reference/model.md; base rate 0.5564.
- Synthetic: 1,000,000 rows 30 s apart, with epoch seconds and 5 Gaussian features; base rate 0.5758.

| Job | Flights: all | 20,000 | 2,000 | Synthetic: all | 20,000 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- |
| `sgd` (0.2.0) | 0.4763 | 3.868 | 11.28 | 0.5136 | 10.08 | 12.99 |
| `sgd`, clip 10 | 0.4763 | 1.472 | 8.888 | 0.5136 | 5.406 | 11.74 |
| `sgd`, clip 3 | 0.4769 | 0.5204 | 5.501 | 0.5136 | 1.783 | 9.603 |
| `sgd`, timestamp scale at least 90 days | 0.4763 | 0.4810 | 1.816 | 0.5136 | 0.5146 | 0.5146 |
| `adagrad` 0.1 | 0.4761 | 0.4837 | 0.5705 | 0.5124 | 0.5179 | 0.7082 |
| `adagrad` 0.1, clip 10 | 0.4761 | 0.4837 | 0.5600 | 0.5124 | 0.5163 | 0.7077 |
| `adagrad` 0.03 | 0.5027 | 0.4856 | 0.4813 | 0.5169 | 0.5160 | 0.5391 |
| `adagrad` 0.05, 90 days | 0.4867 | 0.4896 | 0.4787 | 0.5135 | 0.5148 | 0.5145 |
| **`adagrad` 0.1, 90 days** | 0.4761 | 0.4848 | 0.4818 | 0.5124 | 0.5131 | 0.5130 |

The first guess, AdaGrad alone, is worse than the base rate when the sample is short. The timestamp
rule alone does not cover the other columns. Together they hold in every column of the table, and
lose nothing on a job derived from the whole file. `ftrl` was not measured: it equals `adagrad` on the
whole flights file, and the independent checker does not implement it.

On a cluster, the chosen job gave 0.4761 and 0.4848 for flights (all, 20,000) and 0.5131 for the
synthetic file (20,000). The independent checker accepted all three, with relative errors below 3e-15.

Not solved: a counter that is no Unix time behaves as in the row `adagrad` 0.1. It is harmless at 50
times its sampled range, and harmful at 500 times.

## Squared loss

AdaGrad's step has the unit of the label, so its default rate fails for quantities. RMSE, with the job
derived from all rows / the first 20,000, and the 90-day rule in both `adagrad` columns:

| Label | Its deviation | `sgd` | `adagrad` 0.1 | **`adagrad` 0.1 x deviation, intercept = mean** |
| --- | --- | --- | --- | --- |
| Scheduled flight duration | 96.5 | 25.2 / 6.3e5 | 201 / 185 | 13.3 / 14.8 |
| Synthetic, noise 5 | 10.3 | 5.22 / 4.7e6 | 44.8 / 31.4 | 5.01 / 5.01 |
| The same times 1e4 | 1.03e5 | 9.9e4 / 5.1e6 | 5.1e5 / 5.1e5 | 5.01e4 / 5.01e4 |

## Short files

480 events fit one micro-batch, so `run` scored all of them with the initial model: log loss 0.6931
against a base rate of 0.6435. Under `adagrad`, batches of 50, 10, 4, 2 and 1 give 0.579, 0.468, 0.408,
0.370 and 0.339. `run` now cuts a file into at least 200 micro-batches. `job init` still writes 500,
because its file is often a sample of a fast stream, whose throughput small batches would limit.
