# Rows of totals: two stated rules instead of a vote

## Problem

0.4.0 decided on each row with a caption by a vote of its columns against several candidate sums, which later rows could overrule.
Five fixes had grown that to 424 lines, and a pipe's first row could wait 2 s. It still refused some events of the brand Total, sent some subtotals, and
missed three forms: sums without a caption, `north Total` as an id, and `Total` with one sum and one average. In `job init`, such a row raised a scale 24-fold.

A subtotal and an event of the brand Total can have the same bytes, so no test of the values separates them.

## Decision

The user says which it is. By default a caption is refused whatever the numbers are (`TotalsCaptions`), and `--no-totals-rows` states that the file has no totals.
`TotalsSumCheck` adds two cases in which a value exceeds all others and equals one exactly named sum: the first or last row of a file, and a group's
caption such as `north Total` below the rows of `north`. Both checks only refuse, and neither waits for a pipe.

## Options

The first version of the sum rule applied to every file of 10 or more rows. It refuses too many ordinary small files, since in a sparse column of counts, 2 is
often the largest value and the sum of two ones. The rule therefore needs 9 nonzero summands. The table has the share of random columns that each version refuses, from 2,000,000
columns of 10 rows and 500,000 of 100 rows.

| Column | Rows | Any summands | 9 nonzero summands |
| --- | --- | --- | --- |
| Poisson, mean 0.3 | 10 | 1.59% | 0 |
| Poisson, mean 0.02 | 100 | 0.010% | 0 |
| Gaussian | 10 | 0.009% | 0.009% |
| Gaussian | 100 | 0 | 0 |
| Pareto, shape 1 | 10 | 0.017% | 0.017% |
| Pareto, shape 1 | 100 | 0.0008% | 0.0008% |

For `north Total`, comparing with the sum of all rows above would be shorter, but would refuse a company such as Total Quality Logistics by the same chance, and miss every later group.
Requiring the name `north` in the rows above has neither fault.

The check of the first row reads a file a second time, but only until each column has had a value as large as the first row's. That is the whole file only if a column starts with its maximum.

## Limit

An uncaptioned subtotal or average, or a pipe's uncaptioned total, is an event.

- An average is within the range of its column, so an event can have its bytes.
- Testing every row against the sum above it adds up the chances of the table over all rows. For 40 Gaussian columns, an estimate gives several percent of all files.
- A pipe's row is known to be the last only when the pipe ends, and holding each row back until the next arrives would delay a live source without bound.

`TotalsRowTest.readsAnUncaptionedSubtotal` and `readsTheUncaptionedTotalOfAPipe` assert this limit, and the other tests of that class the refusals.

## Review

`job init` read 29 generated files. It accepted the 8 ordinary ones: a column or a title named Total, a company's name, the brand beside an id, a cumulative column, and outliers in the first and last row.
Of the 21 with totals, it refused 18, also with blank rows or a repeated header below the total, at the end of a block of rows, and with decimal commas. The other three are outside the rules, and the manual now says so:
an uncaptioned total with an average below it, one at both ends of a file, and the id `south TOTAL`.

On a cluster, `produce` committed exactly the rows above a trailing total or a pipe's caption, and none of a file with a leading total. It resumed the corrected file, a file that was sent with `--no-totals-rows`,
and a file with the category `Total` that 0.4.0 had sent.
