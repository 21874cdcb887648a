# An optimizer that keeps learning at any scale

## Problem

`job init` chose AdaGrad. Its steps shrink with the square root of the labels seen, so a model that has trained 100 times as long needs
10 times as long to follow a change. Its steps also have the same size for every feature, so a counter that outgrew its sampled range made the model worse than a constant.

## Method

A C model of the update rule, which reproduces the figures of `run` within 0.0001, on the 19 tuning files of `bench/peers/quality/datasets.py` and the two flight files.
The synthetic cases have 50,000 rows and one true feature; the best model has a log loss of 0.569, and a constant 0.592. Each figure is one deterministic run.

## Memory

The log loss relative to AdaGrad's, with the sum of squares decaying over this many labels:

| Memory | Mean | Worst |
| --- | --- | --- |
| 100,000 | 0.9994 | 1.002 |
| **30,000** | 0.9988 | 1.003 |
| 10,000 | 0.9984 | 1.013 |

The sum decays only in updates that have a gradient for the coefficient. A rare flag would otherwise take a full step at each occurrence.

## Scale

Log loss with micro-batches of 1, 20 and 500 events:

| Rule | Beside a counter | Feature times 1,000 | Feature divided by 1,000 |
| --- | --- | --- | --- |
| AdaGrad | 0.750, 1.311, above 1 | 0.904, above 1, above 1 | 0.591, 0.591, 0.592 |
| A unit that jumps when the geometric mean has grown fourfold, over 100 values | 0.570, 0.570, 1.117 | 0.576, 0.649, 0.573 | 0.575, 0.573, 0.580 |
| The same at twofold, over 30 values | 0.570, 0.569, 0.570 | 0.571, 0.570, 0.570 | 0.577, 0.573, 0.580 |
| **Steps follow the geometric mean, and the weight shrinks at eightfold** | 0.570, 0.569, 0.574 | 0.570, 0.570, 0.570 | 0.570, 0.571, 0.579 |

The third row lost on reasoning, not on these cases. At a high event rate, a slow feature such as a temperature stays at 2.5 deviations, or near its offset,
for millions of labels. That rule would then shrink a correct weight, or enlarge its steps. So the chosen rule shrinks a weight only beyond what a standardized feature
reaches, and enlarges steps only for a feature that has never been large. After these runs, a unit test showed that a unit of 4 times the largest value learns a tiny feature 12 times too slowly, so it became the largest value.

Rejected without a run:

| Option | Reason |
| --- | --- |
| The largest value so far as the scale, as in the normalized updates of Ross, Mineiro and Langford (2013) | One corrupt value would erase the weight for good |
| The geometric mean for small features too | A column whose missing values were filled with the mean has many values near 1e-16, and its steps would explode |
| The ratio of the feature's and the intercept's sums of squares | It needs no new statistics, but cannot tell a small feature from a rare one, and `gradient_clip` distorts it |

The statistics are a count, a sum of 20-bit logarithms and a maximum for each feature. All are integers, so the partial gradients of the `coded` plan still add exactly.

Not solved: the first micro-batch after a sudden change of unit is scored with the old weight, as P4 requires.
