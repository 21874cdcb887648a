# Hashed columns and crosses

## Problem

A [category](categories.md) is a dense column, so a derived job covered 256 values of all text columns together, and every new value needed a job update.
On the flights with seven text columns and labels 4 hours late, 0.4.0 gave a log loss of 0.5059, and Vowpal Wabbit's defaults 0.498.

## Where the text is hashed

| Option | Assessment |
| --- | --- |
| Text columns in the events, with a dictionary for each request | About 3 bytes per event for five columns, by estimate. But slicing, joining, payloads, the digests of `produce`, the spool of `replay` and the mapping between jobs would each need a second kind of column |
| Clients send one number per column (chosen) | All of those are unchanged, and no node sees the text. It costs 4 bytes per column and event, since the packing has no dictionary for integers |

The number is 2^40 plus the CRC-32. Every language has CRC-32 in its standard library, and the sinks mix it, so its weak avalanche does not matter.
The offset lets a source refuse a client that sends the hour 7 as the number 7, as 0.4.0 would. Two texts with one CRC share their weights, as one pair in 100,000 values will.

A hashed column keeps its place in the row and in the coefficients, with zeros. Processors, parity and model versions are therefore unchanged, and a job with only text needs no special case.

## Exactness and versions

Weights are multiples of 2^-24 below 2^20, so the sum of 512 is exact in any order, and is one more addend of the decoder. A grid relative to the learning rate was rejected: a job update or an import would have had to move it.

A model version must stay immutable, because up to 1,024 are in flight and workers decode with them. Updating in place would put every lookup on the serial chain.
So the table is copy-on-write in chunks of 8 entries. With 10 labels and 15 terms, a version copies at most 30 kB instead of 262 kB, and other sinks get only the changed entries.
With every event labelled, a micro-batch touches most chunks. A larger table needs a third level, and checkpoints outside the log.

## Expiry

Each kept value owns a region of the table, so erasing it erases its crosses, and nothing has to record which entries it has touched. Tags in a shared table were rejected, because a permanent and an expiring term would keep evicting each other.
The value without a label for longest goes first. With first in, first out, a few very late labels would evict today's date.

`job init` lets a column expire if its values occur in short ranges of rows. A file that is sorted by customer looks the same, so it also requires dates, or a column of times that ascends.

## Rates

The C model of [the adaptive optimizer](adaptive-optimizer.md), on the 11 tuning files with text columns. "Mean" and "Worst" are relative to 0.4.0's job. Each figure is one deterministic run.

| Rule | Flights with text | Mean | Worst |
| --- | --- | --- | --- |
| Step `0.7 / sqrt(terms) * g / (4 + sqrt(n))`, dense rate unchanged | 0.4844 | 0.9985 | 1.060 |
| The same, with 0.3 times the dense rate | 0.4852 | 1.0209 | 1.128 |
| The first, without expiry | 0.4894 | 0.9994 | 1.060 |
| The first, without crosses | 0.4897 | 1.0022 | 1.072 |
| Twice the dense rate, damped by 6 typical residuals | 0.4834 | 0.9934 | 1.012 |
| 1.5 times, damped by 2 for columns and 20 for crosses | 0.4846 | 0.9931 | 1.011 |
| **The same, damped by 1 for columns** | 0.4857 | 0.9927 | 1.004 |

The guess that dense weights need a lower rate beside hashed ones was wrong: it gains nothing here, and ruins short files. Damping in units of the residual needs no setting for the squared loss or for rare labels.

The held-out files were first run with damping 2 and up to 16 crosses. Their mean equalled 0.4.0's, but three short files lost 0.4% to 1%, mostly through crosses, and hotel_rates 2.3%.
Two things changed afterwards: a short file gets one cross per 4,000 rows and at least 3, and the damping became 1. So that group is no longer untouched.
It is now 0.15% better than 0.4.0 on average: better on 10 files, equal on 2, and worse on 6. Five of those lose at most 0.33%. Not solved: hotel_rates loses 1.3%, and does so without crosses too.

`run` gives 0.4856 on the flights with text. Vowpal Wabbit's best of 11 settings was 0.4850; an earlier, wider search had reached 0.4828.

## Cost

One run of `bench --hashed` at 1.5 million events/s with 2% labels, 10 processors and 2 sinks, on 14 cores of a machine that other work overloaded. It sustained the rate with no wrong result; its latency says nothing.

| Work | Share of the role's CPU time |
| --- | --- |
| Sink: lookups | 25%, or 230 ns per event in each sink. Half of it is loading the weights |
| Sink: training | 10% |
| Sink: serializing the table for checkpoints | 5% |
| Source: selecting and checking the hashed columns | at most 6% |

On [an otherwise idle machine](cheap-messages.md#other-loads), with one sink killed, the nodes took 3,031 ns per event instead of 2,610, and the median was 20 ms instead of 16. That is one run each.

A copy of the weights in one flat array for each worker, which follows the changed chunks, should have halved the lookups. It did not: in seven alternating rounds on the same machine,
it took 134 to 195 ns per event, against 140 to 203. [Large models](large-models.md) have since replaced the chunks by flat arrays, and float64 by float32.
