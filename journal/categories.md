# Text columns as features

## Problem

A file whose signal was in a text column trained no better than a constant, unless the user replaced the column by 0/1
columns in every producer. On flights with late labels, origin, destination and hour gave Vowpal Wabbit 0.526 and 0.3.0 0.548.

## Where the expansion happens

| Option | Assessment |
| --- | --- |
| In the clients; the cluster sees one 0/1 feature per category (chosen) | The event path, the stored formats, job updates and `replay` are unchanged, and a category is added as a feature is. A category costs as much as a numeric column |
| Send a category index, and expand in the nodes | Cheaper for the producer, but the code's parity rows are dense, so the processors' work is the same. It changes every stage |
| Hashing | No list to maintain, but the weights have no names. Left for later |

Values match as label values do: without regard to case and spaces, and numbers by value. Exact matching would differ between the
inputs, because pandas turns 7 into 7.0 once a column has a missing value. Feature names already ignore case.

A missing value gives NaN and another value gives 0. Both standardize to 0, but only the first counts as missing in the metrics and in the
rule that a label needs a feature. A feature's value does not depend on the other categories, so adding one keeps the hashes by which `produce` resumes.

`job show` printed a list of zero weights beside a nonzero intercept, so adding a category would have needed a second edit at the right index. It now omits that list.

A client of 0.3.0 looks for a column `carrier=UA`, and refuses an input without it. Only its `kafka import --allow-absent-features` continues, with
missing values. Refusing `GetJob` to such clients would close that too, but would also stop those that send correct arrays.

## Rates

Options were compared on the tuning group of `bench/peers/quality/datasets.py`, with a C model of the update rule that reproduces `run` within 0.001.
r is the numerator of the learning rate, and k multiplies the rate and the numeric scales, so only the categories, the flags and the intercept learn k times as fast.
Log loss, with 1,000 updates in a short file:

| r | k | OJ | credit_data | taxi | SmokeBan | Route | Route, April | Airports and hour | 23 numeric and 3 text columns of the flights |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3, with 200 updates (before) | 1 | 0.4436 | 0.4721 | 0.2739 | 0.5294 | 0.5177 | 0.5679 | 0.5220 | 0.4701 |
| 0.3 | 1 | 0.4189 | 0.4666 | 0.2741 | 0.5293 | 0.5177 | 0.5665 | 0.5220 | 0.4701 |
| 0.4 | 1 | **0.4122** | **0.4619** | **0.2746** | **0.5295** | 0.5164 | 0.5635 | 0.5207 | 0.4699 |
| 0.4 | 2 | 0.4154 | 0.4594 | 0.2764 | 0.5312 | 0.5132 | **0.5602** | 0.5185 | 0.4701 |
| 0.4 | 3 | 0.4188 | 0.4610 | 0.2783 | 0.5335 | **0.5115** | 0.5639 | **0.5179** | **0.4711** |
| 0.4 | 4 | 0.4223 | 0.4633 | 0.2804 | 0.5358 | 0.5105 | 0.5691 | 0.5182 | 0.4725 |
| 0.5 | 1 | 0.4097 | 0.4595 | 0.2752 | 0.5299 | 0.5156 | 0.5622 | 0.5199 | 0.4700 |
| Vowpal Wabbit | | 0.4180 | 0.4716 | 0.2749 | 0.5296 | 0.5133 | 0.5591 | 0.5181 | |

The chosen rule is in bold. No single k serves: 3 makes taxi worse than a constant (0.2766), and 1 loses on the long files. So k grows with the labels of the rarer class.

- Raising r alone to 1.3 still lost on the route (0.5134), and made the 40 numeric features worse (0.4745 against 0.4702).
- r = 0.4 under the squared loss failed the test of a counter that outgrows its scale, so that loss keeps 0.3 and k = 1.
- Not solved: River beats both on the flights with text columns (0.5069 on the route), because its constant rate follows the delays of the day. No AdaGrad rate
  tried comes near. `sgd` at 0.01 does (0.5074), but gives 0.6581 on the 40 features, and its step grows with the micro-batch.
- The peers get the job's scaling, and River gained from k: with k = 1 it had 0.5188 on the route.
- The limits of 10 rows and 256 categories were not tuned. With 256, a job of up to 792 numeric features keeps micro-batches of 500.

## Cost

The route file, repeated to 3,367,760 rows, was sent to two local clusters in turn, after one warm-up each. The load average was 110 to 420 on 22 cores.

| Job | Wall time, s | CPU time of `produce`, s | CPU time of the nodes, s |
| --- | --- | --- | --- |
| 2 numeric features | 13.8, 11.7, 15.4 | 19.2, 16.5, 19.2 | 21.2, 17.1, 18.5 |
| With 121 categories | 82.4, 36.0, 35.7 | 67.5, 41.7, 45.0 | 40.4, 51.2, 45.2 |

The Kafka figure is the thread CPU time of `EventDecoder` on 100,000 flat records without labels, as the best of 10 rounds.

## The held-out group

It had been run once for the earlier defaults, and gained four files with text columns. docs/reference/model.md has the result. One rule changed after its first run here:
HealthInsurance gave 0.4474 against Vowpal Wabbit's 0.4368, because its education `none` is a word for a missing value. `job init` now accepts `none` as a
category, which gives 0.4383, and moves ResumeNames by 0.0001. No rate changed.
