# Exact integer parity instead of float64 parity

## Problem

A margin decoded from parity must be within 1e-9 whatever its neighbours hold, and must have the same
bits whichever processors answered. The second condition is what makes replay, hedging and sink
failover safe without coordination. Float64 parity, as in StreamLEC, rounds when it sums a stripe, so
a small row loses its low bits to a large neighbour.

## Options

`experiments/exact-parity/ParityAccuracy.java` scores 19,840 rows of 40 features under all 45 erasure
pairs of 8+2, against BigDecimal. A cell is the worst relative error of a probability, and in
parentheses the share of margins that differ from the correctly rounded value. All three use the same
sigmoid, so the error is that of the margin alone.

| Data | float64 parity | float64, each row scaled by a power of two | integer parity |
| --- | --- | --- | --- |
| Gaussian | 2e-14 (79%) | 3e-14 (79%) | 0 (0%) |
| 1 value in 10,000 times 1e12 | 2e-3 (78%) | 3e-14 (78%) | 0 (0%) |
| the same, with column units from 1e-3 to 1e6 | 2e-3 (79%) | 1e-6 (79%) | 0 (0%) |
| two columns near 1.7e9 with opposite weights | 5e-6 (100%) | 5e-6 (100%) | 0 (0%) |
| random bit patterns | NaN (29%) | 0, as every probability saturates (27%) | 0 (0%) |

Row scaling repairs outliers in standardized data and nothing else: an outlier in a column with a
small weight still ruins its neighbours. The last failure needs no erasure: a plain float64 dot product
of two timestamps already breaks 1e-9. And even on Gaussian data the float margins carry rounding
errors, which differ between a direct and a decoded row, so two sinks would disagree.

## Decision and cost

Integer parity: drop no bit, and round once.

| Data | Bytes sent per payload byte (float64 parity: 1.25) | Reply bytes per event (float64: 10) |
| --- | --- | --- |
| Gaussian, with or without outliers | 1.38 | 37 |
| raw units and outliers | 1.57 | 35 |
| timestamps | 1.57 | 38 |
| random bit patterns | 10.26 | 802 |
| New York flights, standardized | 1.38 | not measured |

The encoder stops at a size limit, so hostile rows cost an erasure and not unbounded memory. CPU costs
are in [kernels.md](kernels.md). The flights ran through 8+2 with random erasures and per-piece
gradients. The result files of the scalar, AVX2 and AVX-512 kernels were byte-identical, equal to the
uncoded run, and within 1.5e-15 of an independent extended-precision implementation.

## Details that took thought

- **The matrix.** Vandermonde rows on 1, -1, 2, -2, ... have zero minors from the third row on
  (1 and -1 have one square) and grow to 512, and each doubling costs a bit of every limb. A greedy
  search for the smallest column that keeps all minors nonzero gave a 4 x 16 matrix with entries up
  to 15. A limb carries 42 bits of a value under 8+2, and 40 under 16+4. Every code is a corner of
  this matrix, and the tests decode every erasure pattern of every code.
- **k = 1** sends raw copies. Limbs would make replication 1.5 times larger for nothing, and so would
  flatter coding in a comparison.
- **Gradient grids are absolute.** Grids relative to `gradient_clip` were the first idea. A user who
  sets the clip to 1e30 to disable it would then get a zero gradient. So the grid is 2^-86, and only a
  row whose own terms reach 2^12 moves to a coarser one.
- **Terms are rounded against a constant.** Adding terms to a running shifted float64 sum is cheaper,
  but a tie then rounds by the parity of that sum, so the total would depend on the partition.
- **A bug that the BigDecimal test found.** Coarse grids were first applied by scaling the residual
  down. With a clip of 1e50 and values near 1e308 it became subnormal and lost bits. The grids are now
  scaled up instead.
