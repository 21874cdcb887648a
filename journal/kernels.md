# Kernels

## Problem

Exact arithmetic has to be cheap enough for 3 million events/s, with a serial update chain that has
167 us per step. The budgets for 40 features were 58 ns per event to encode, 150 ns per row on a
processor, 45 ns per event to decode with two erasures, and 20 us for an update of 500 rows. No JIT
event may stall a node for 50 ms.

## Method

`microbench` on an AMD EPYC with AVX-512 and JDK 25, cycling through 32 inputs. The machine was busy
throughout (load average 10 to 130 on 32 cores). Means varied by 2 to 3 times between runs and ranked
the variants at random: after one run the fused encoder below looked 1.6 times slower, and after the
next it was level. The fastest of 150 samples of 4 ms mostly repeated within 15%, so figures are that
minimum, in ns per row, unless stated. The current table is in [docs/reference/model.md](../docs/reference/model.md).

## Changes, each by itself

| Change | Before | After | |
| --- | --- | --- | --- |
| Data products: three float64 bins in front of the fixed-point accumulator | 345 | 109 | kept |
| The same, parity rows | 751 | 271 | kept |
| Decode, none lost: certified double-double estimate in front of the accumulator | 79 | 11 | kept |
| The same, 2 lost | 163 | 29 | kept |
| Encode, scalar to AVX-512 | 292 | 57 | kept |
| Update, scalar to AVX-512 | 135 | 27 | kept |
| Standardize, scalar to AVX-512 | 53 | 12 | kept |
| Encode: extract and combine limbs in one loop, sums in registers | 57 | 55 | kept: one kernel fewer, and 459 to 360 under C1 |
| Encode: copy the micro-batch sequentially first | 62 (mean 138) | 57 (mean 105) | kept |
| Products: range check as a branch-free OR inside the summing loop | 110 | 107 | kept, within noise |
| Parity products: reuse the limb arrays | 278 | 253 | kept |

The first four "before" figures come from forcing the exact path in `ExactDotProduct` and
`MarginDecoder`.

**Bins.** A product and its fma error are added to float64 bins on fixed grids, 10 operations for each
feature and no memory traffic. That is exact while every product is within 2^41 of the row's sum of
magnitudes; other rows use the accumulator. The three bins are the reply, so the processor converts
nothing. It costs 37 reply bytes an event.

**Certified rounding.** The decoder and the local margins compute an estimate and an error bound, and
round both ends of the interval. If they agree, that is the correctly rounded value. So a fast path may
sum in any order, `reduceLanes` included, and still give the same bits.

**Wrong guess about the encoder.** A profile gave the combine loop a quarter of the samples, yet fusing
it gained almost nothing. The encoder waits for memory: reading one row from each of 8 pieces took more
samples than any arithmetic. The remaining cost is mostly that copy and the allocation of the output.

**Arrays, not memory segments.** Inputs are read-only heap buffers, so kernels copy blocks to arrays
with one bulk `get`. Local margins take 18 ns a row with the copy. Lengths are padded to 8 lanes, so
vector code has no masks, tails or receiver types that real data could change.

## Warm-up

`experiments/kernels/WarmUpStalls.java` times each stage in thread CPU time over 1,000 ordinary
micro-batches and then 500 with varied sizes, erasures, NaN, 1e308 and subnormals.

| Warm-up | Its CPU time | Slowest stage afterwards |
| --- | --- | --- |
| none, vector kernels | 0 | 152 ms (first encode); decode 27 ms |
| all roles, fixed iteration count | 2.9 s | 1.1 ms |
| all roles, waiting for C2 (kept) | 2.5 s | 1.9 ms |
| processor, scalar, tiered | 0.32 s | 0.7 ms products, 1.6 ms gradient |
| processor, C1 only | 0.23 s | 0.6 ms |

The fixed count was enough in this run, but it cannot know that C2 has had a core, which is in doubt
while 400 JVMs start. A vector kernel allocates until C2 has compiled it, so `VectorWarmUp` calls each
one until the thread's allocation counter stands still. It calls them directly, so that each has its
own compiled code for a deoptimized caller to use.

That wait exposed a defect. Under `-XX:UseAVX=2` it ran into its limit, after 65 s: the long `MAX`
reduction is not an intrinsic without AVX-512, and allocated on every call. Reducing the same bits as
doubles ended the wait after 1.4 s.

## Remaining weaknesses

- A parity row costs 2.4 data rows, above the 150 ns budget, so a parity processor replies last.
- One outlier loosens the error bound of its whole 64-row block, which then takes the exact path. With
  1 value in 10,000 at 1e12, an update takes 73 ns a row instead of 27. A bound per row would fix that
  for the price of a third reduction in every row; not tried.
- Under AVX2 the encoder (91) and the update (25 us) miss their budgets.
- Only x86-64 was measured. 128-bit hardware, which includes most AArch64, runs the scalar kernels.

## Stages by vector width

```
mvn -pl microbench -am package -DskipTests
java -jar microbench/target/microbench.jar -i 150 -r 4ms \
  -jvmArgs '--add-modules=jdk.incubator.vector -XX:+UseSerialGC -Xmn16m -Xms1g -XX:+AlwaysPreTouch'
```

Nanoseconds per row, for 500-row micro-batches under 8+2 on one core of an AMD EPYC with AVX-512 and
JDK 25. Each is the fastest of the 150 samples. The machine was oversubscribed, and the means were
typically 2 to 3 times higher.

| Stage | 40 features, AVX-512 | AVX2 | scalar | scalar, C1 only | 1,000 features, AVX-512 |
| --- | --- | --- | --- | --- | --- |
| standardize | 12 | 19 | 53 | 63 | 456 |
| decode and sigmoid, none lost | 15 | 14 | 21 | 51 | 19 |
| decode and sigmoid, 2 lost | 19 | 21 | 21 | 53 | 30 |
| gradient and update, all labelled | 27 | 50 | 135 | 182 | 699 |
| gradient and update, 2% labelled | 2.7 | 3.5 | 4.6 | 9.5 | 24 |

A fully labelled update of 500 rows and 40 features thus takes 13 us, or 37 us when one value in
10,000 is an outlier of 1e12. [column-kernels.md](column-kernels.md) has the stages on packed rows:
packing, encoding and products.
