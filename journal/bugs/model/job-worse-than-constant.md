# A job from `job init` can be worse than a constant

Found by an independent model tester (review of the file commands). Both cases are open, with expected failures in `DefaultQualityTest`.
A figure is the log loss of `run` divided by that of the base rate, on data of the tests' form with another seed.

## A counter outgrows its scale

The job comes from 100 rows in which a column rises from 1000 to 1297. In the *counter* file it keeps rising for 50,000 rows and says nothing.
In the *stationary* file it stays in that range and predicts the label, so the 100 rows were merely sorted.

| Job | Counter | Stationary |
| --- | --- | --- |
| Default | 9.31 | 0.836 |
| `ftrl` | 9.56 | |
| `gradient_clip` 3 | 8.99 | |
| `sgd` at 0.001, clip 3 | 21.4 | |
| Rate 0.03, or 0.003, instead of 0.23 | 1.72, 1.008 | |
| 10 times the column's scale | 1.56 | 0.908 |
| 100 times | 0.975 | 0.962 |
| Without the column | 0.961 | 0.970 |

The column grows with the time t, while AdaGrad's steps shrink with its square root, so their effect on a margin grows under every fixed rate and scale.
The clip scales all gradients alike, which AdaGrad cancels. Each change that helps the counter loses the stationary feature, and a sorted sample and a counter
can have the same values. So no job is right for both. An optimizer that rescales each weight and its step by the largest value so far is:
in a Python prototype, the counter went from 12.3 to 0.960, and the stationary file stayed at 0.836. It did not help the late labels below (1.025 to 1.024).
It is not implemented. `adagrad` must keep its bits, so it needs a new `optimizer.type` with one more state value per coefficient.

## Late labels and a base rate that oscillates

The label rate has a period of 600 rows, the only feature is noise, and the labels are 150 rows late. The *ordinary* file has 2,000 rows and an informative feature.

| Rate | Late labels | Ordinary |
| --- | --- | --- |
| Default, 0.28 | 1.016 | 0.841 |
| 0.1 | 1.006 | 0.848 |
| 0.03 | 1.002 | 0.891 |
| 0.01 | 1.000 | 0.947 |

`ftrl` and a clip of 3 change neither figure by more than 0.001. An intercept that follows the labels is out of phase for some period at every delay, and the file of
`job init` does not hold the delay. Only a rate that gives up two thirds of the gain on the ordinary file removes the loss of 1.6%.
