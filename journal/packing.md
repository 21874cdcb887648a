# Packed rows, per-column parity and fixed-point replies

## Problem

With two sources on separate machines, 0.2.0 held about 300,000 events/s. Each source received every
event as 347 bytes, because rows were standardized to full float64 values before they were stored.

## The encoding

| Option | Outcome |
| --- | --- |
| Parquet's ALP encoding as a library | Not used. Its Java implementation was an open pull request where we looked, and the Python client would need its own |
| Deflate over the plain rows | As small on the flights file, but a piece or one column cannot be cut from it |
| ALP's list of exceptions | Not built. A missing value would cost 9 bytes each time, where a table entry costs 8 once |
| **One table per column, for exceptions and as a dictionary, with decimal or binary integers** | Chosen: one decoder covers decimals, flags, float32, dictionaries and raw values |

Feature bytes per event, of 320:

| Rows | Packed, 500 rows | Packed, 63 rows | Deflate | Both parity pieces of 8+2 |
| --- | --- | --- | --- | --- |
| The first 50,000 flights | 27.5 | 27.3 | 27.9 | 43.5 |
| `freight` | 71.5 | | | |
| Gaussian | 286.7 | 290.5 | 307.5 | 86.2 |
| Random bit patterns | 320 | 320 | 320.1 | 885.4 |

Gaussian rows were expected not to pack, but their exponents need 4 bits instead of 11. A decimal
outlier is not made an exception, so it widens its column in that request.

## Parity and replies

Parity is over standardized values, on a grid of two 45-bit limbs per column. A column of at most 8
distinct values sends only the sums of coefficients, and a value off the grid travels raw. So parity has
at most about 1.4 times the micro-batch's bytes, and is never left out, as it was in 0.2.0.

The earlier product kernel requires a row's products to lie within 2^41 of each other. Combinations of
counts often cancel almost exactly, so it would have taken its slow path. The new kernel sums on one grid
per piece, which also makes a reply a set of fixed-width integers. A piece that spans more than about
180 bits keeps the term lists.

One mistake reached the simulation: with k = 1 the parity pieces are copies of the data piece, labels
included, and the sink added their partial gradients too. Seed 11 caught it.

## What each part saves

Bytes between nodes per `freight` event at label share 0.02. The first column is from 0.2.0's sizing
table, with shorter stream names. The parts were built together, so their rates were not timed apart.

| | 0.2.0 | Now |
| --- | --- | --- |
| Second copy | 347 | 83 |
| Pieces | about 455 | 135 |
| Replies | 38 | 20 |
| From the driving sink | 44 | 26 |
| Total, measured on the same machines (e0dfd5c; 3fb8902) | 944 | 282 |

[fleet.md](fleet.md#third-campaign) has the rates, and [column-kernels.md](column-kernels.md) the CPU time.
