# A derived job that beats a constant

## Problem

0.3.0's `job init` was chosen on one file. Users' files gave log losses above the base rate's: 0.254 against 0.050
with 0.9% positives, 0.589 against 0.573 with one-hot columns, and 0.575 against 0.573 with late labels and a timestamp.

## Method

Public data sets were divided into a tuning group and a held-out group before any run
(`bench/peers/quality/datasets.py`). Options were compared on the tuning group, the 0.9% file, a small file with
a text column and the flights of docs/reference/model.md, with a C model of the update rule that reproduces the 0.254. The held-out group
was run once, with the finished command, and nothing was changed afterwards.

A figure below is the log loss divided by the base rate's.

## Each change by itself

42 cases: each file with the micro-batches of `run`, and with single events or late labels. Each of the first
four rows adds to the one above it; the others vary the fourth.

| Job | Mean | Worst | Cases worse than a constant |
| --- | --- | --- | --- |
| 0.3.0 | 1.527 | 12.18 | 17 |
| The intercept is the base rate's log odds | 0.888 | 2.06 | 4 |
| Two-valued columns are scaled by their range | 0.860 | 1.71 | 2 |
| No timestamp | 0.861 | 1.71 | 2 |
| Flags also have offset 0 | 0.859 | 1.66 | 2 |
| Rate 0.03 | 0.885 | 1.08 | 1 |
| Rate 0.2 | 0.882 | 2.84 | 4 |
| `gradient_clip` 3 | 0.861 | 1.26 | 3 |
| `ftrl` at 0.1 | 0.846 | 0.99 | 0 |

AdaGrad's steps sum to at most `2 * rate * sqrt(updates)`, so 200 updates cannot reach an intercept of -4.7.
Its first step is the whole rate for every weight, however small the gradient, so a flag with a scale of 0.02 moves its rows' margins by 5.

The remaining failure was Caravan, whose columns are rare counts and not flags. So the cause is any column that rarely varies.
The second round has 52 cases: it adds slices of the flights with late labels, and jobs derived from the first 5% of a file.

| Job | Mean | Worst | Cases worse than a constant |
| --- | --- | --- | --- |
| 0.3.0 | 1.419 | 12.18 | 19 |
| Intercept, unscaled flags, no timestamp, rate 0.1 | 0.886 | 1.66 | 4 |
| Mostly zero columns are scaled by their other values | 0.871 | 1.005 | 2 |
| The same with the timestamp | 0.870 | 1.007 | 2 |
| Rate 0.05 | 0.889 | 1.011 | 2 |
| Rate `0.2 / sqrt(1 + v)`, where v is the sum of the features' mean squares | 0.877 | 1.006 | 3 |
| **Rate `0.3 / sqrt(1 + v)`** | 0.868 | 1.008 | 2 |
| Rate `0.4 / sqrt(1 + v)` | 0.864 | 1.011 | 3 |
| `ftrl` at 0.15 | 0.866 | 1.006 | 2 |

- The rate formula gains little here, but it makes the first step's effect on a margin independent of the number of features.
  With 300 columns of noise beside one feature, 0.3.0 gives 1.14 and the new job 0.97.
- `ftrl` damps the first steps and is as good. It was not chosen because the independent checker of results does not implement it.
- Selecting the rate by a trial run on the file was not built: `job init` does not know the label delay, and the best rate without
  a delay is too high with one.
- The command extends "mostly zero" to a dominant minimum or maximum, for flags coded as -1/1 or 1/2.

## Timestamps

The guess that the timestamp itself causes the loss with late labels was wrong on these files. At rates up to 0.1 it is a
second intercept, and usually gains up to 0.006. It harms at higher rates: 0.5815 against 0.5662 at rate 1, on half a year of flights with
one-hot columns. Its value grows for as long as a cluster runs, which acts as a growing rate, so it is no longer a feature.
The reported file was not available. Half a year of flights with 4 hours of delay, a timestamp and one-hot origin,
destination and hour gives 0.595 under 0.3.0 and 0.540 with the new scales at rate 0.1, against 0.570.

Not solved: the two cases that stay worse than a constant are June and July with only the distance as a feature and 4 hours of delay:
0.630 against 0.625. The distance says almost nothing, and the model follows the daily cycle out of phase. No rate tried avoids it.

## Results of the command

Tuning group:

| File | Rows | Columns | Positive | Delay | Base rate | New | 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ISLR Default | 10,000 | 4 | 3.3% | | 0.1460 | 0.0924 | 0.2787 |
| ISLR Caravan | 5,822 | 85 | 6.0% | | 0.2263 | 0.2085 | 0.4222 |
| ISLR OJ | 1,070 | 18 | 39.0% | | 0.6686 | 0.4465 | 0.4411 |
| kernlab spam | 4,601 | 57 | 39.4% | | 0.6705 | 0.3121 | 0.2718 |
| modeldata credit_data | 4,454 | 26 | 28.2% | | 0.5944 | 0.4677 | 0.4723 |
| modeldata taxi | 10,000 | 22 | 7.9% | | 0.2766 | 0.2739 | 0.3578 |
| modeldata hpc_data | 4,331 | 26 | 6.0% | | 0.2264 | 0.1538 | 0.3105 |
| mlbench Shuttle | 58,000 | 9 | 0.3% | | 0.0201 | 0.0195 | 0.2451 |
| mlbench PimaIndiansDiabetes | 768 | 8 | 34.9% | | 0.6468 | 0.5120 | 0.5183 |
| AER SmokeBan | 10,000 | 14 | 24.2% | | 0.5537 | 0.5302 | 0.5405 |
| AER CPS1988 | 28,155 | 11 | 9.0% | | 0.3017 | 0.2452 | 0.3465 |
| Flight delays, schedule | 336,776 | 3 | 24.5% | 4h | 0.5564 | 0.5289 | 0.5291 |
| Flight delays, route | 336,776 | 127 | 24.5% | 4h | 0.5564 | 0.5178 | 0.5381 |
| Flight delays, schedule, 3 months | 85,960 | 3 | 25.0% | 4h | 0.5622 | 0.5407 | 0.5435 |
| Flight delays, schedule, 1 month | 28,330 | 3 | 28.8% | 4h | 0.5999 | 0.5816 | 0.5868 |
| Flight delays, route, 1 month | 28,330 | 114 | 28.8% | 4h | 0.5999 | 0.5682 | 0.7193 |
| Flight cancellations, route | 336,776 | 127 | 2.5% | 4h | 0.1151 | 0.1063 | 0.2374 |
| Rain at New York's airports | 26,106 | 17 | 6.7% | 3h | 0.2458 | 0.1930 | 0.2192 |

Held-out group. 0.3.0 is worse than a constant on 5 of 14 files, and the new job on none:

| File | Rows | Columns | Positive | Delay | Base rate | New | 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| modeldata lending_club | 9,857 | 119 | 5.2% | | 0.2057 | 0.1899 | 0.4098 |
| modeldata mlc_churn | 5,000 | 73 | 14.1% | | 0.4075 | 0.3376 | 0.4008 |
| modeldata wa_churn | 7,043 | 40 | 26.5% | | 0.5786 | 0.4308 | 0.4534 |
| modeldata attrition | 1,470 | 71 | 16.1% | | 0.4417 | 0.3731 | 0.4157 |
| modeldata stackoverflow | 5,594 | 24 | 10.3% | | 0.3312 | 0.3142 | 0.3797 |
| modeldata cells | 2,019 | 58 | 35.6% | | 0.6512 | 0.4621 | 0.4784 |
| AER Fertility | 254,654 | 12 | 38.1% | | 0.6643 | 0.6455 | 0.6458 |
| AER HMDA | 2,380 | 20 | 12.0% | | 0.3664 | 0.3057 | 0.3602 |
| AER ResumeNames | 4,870 | 104 | 8.0% | | 0.2800 | 0.2741 | 0.4357 |
| AER HealthInsurance | 8,802 | 26 | 19.9% | | 0.4988 | 0.4394 | 0.4597 |
| mlbench LetterRecognition | 20,000 | 16 | 3.9% | | 0.1662 | 0.0643 | 0.2620 |
| mlbench DNA | 3,186 | 180 | 24.1% | | 0.5519 | 0.2635 | 0.2410 |
| modeldata hotel_rates | 15,402 | 441 | 52.9% | 7d | 0.6914 | 0.5241 | 0.5634 |
| modeldata Chicago | 5,698 | 49 | 48.7% | 14d | 0.6928 | 0.6841 | 0.6951 |

The cost is slower learning where many sparse columns all carry signal: spam, DNA and OJ are worse than under 0.3.0.

On the flights of docs/reference/model.md, jobs derived from all rows, the first 20,000 and the first 2,000 give 0.4707, 0.4698 and 0.4691
(0.3.0: 0.4761, 0.4848, 0.4818). The 0.9% file gives 0.0481 against 0.0502.

The squared loss gets the same scales and rate formula, without tuning. RMSE on shuffled, one-hot encoded files:

| File | Label mean | New | 0.3.0 |
| --- | --- | --- | --- |
| modeldata concrete | 16.70 | 11.04 | 11.03 |
| modeldata deliveries | 6.883 | 3.855 | 3.928 |
| modeldata hotel_rates | 65.53 | 26.53 | 57.37 |
| modeldata ames | 79,873 | 35,924 | 87,951 |
| AER CPS1988 | 453.5 | 396.9 | 396.8 |
