# Vector kernels on the processors

## Problem

At 3 million `freight` events/s under 8+2, the processors took 685 CPU ns per event, and 300 of those were
unpacking, standardizing and multiplying. Processors ran without the Vector API, because it makes a start more
expensive ([unpacking.md](unpacking.md)). Their loops of 63 rows were a third scalar, the unpacking was all scalar,
and each column of each piece took five or more objects.

## Method

A Zen 4 virtual machine with 32 hardware threads, which other work kept at a load average of 50 to 110. The same loop
took up to twice as long when the core's other thread was busy. So most comparisons loaded both versions into one JVM
and alternated them every few milliseconds; a figure is the median thread CPU time of 64 micro-batches of 500 rows, in ns
per event. Compare only within a row. Every variant packed the same bytes and decoded the same margins.
`microbench` has the same stages.

## Roofline

Zen 4 executes one 512-bit addition and one multiplication per cycle, and one division in 10. An event has 5 vectors
of data, and under 8+2 another 2.5 of parity limbs. At 3 GHz, for a core whose other thread is idle:

| Stage | Bound | Roofline, ns | Before | After |
| --- | --- | --- | --- | --- |
| Processors, data pieces | 3.6 divisions; 17 operations per vector for bounds and products; 0.6 column headers | 35 | 169 | 77 |
| Processors, parity pieces | 24 operations per vector | 12 | 48 | 30 |
| Holder, parity | 3.6 divisions; 43 operations per vector that is not a flag | 30 | 103 | 82 |
| Gradient, all rows labelled | 3.6 divisions; 10 operations per vector | 22 | 63 | 55 |
| Sink, two pieces lost | 3 digits, one sigmoid | 8 | 16 | 15 |

The last two columns are the fastest pass of three runs in separate JVMs, with the other thread mostly busy. With AVX2, the
processors' stages took 112 and 42. `gaussian` pieces went from 315 and 48 to 98 and 28. The scalar path, which serves 128-bit hardware, took 193 and 48, which is within the noise of the old code.

## Design

- `PackedColumn` is a cursor, so a matrix has no object per column.
- One kernel unpacks, converts and standardizes a column. One more measures the whole piece, and one multiplies it with the sums of 8 rows in registers.
  A single fused kernel would have to guess the grid before it has seen the values, and the reply's bytes would then depend on earlier pieces.
- The lowest bit of a product is bounded from the exponents of its factors. A prototype summed the bits that its bins had lost, and so missed products that underflow.
  It also refused codes of 64 bits, which a quarter of `gaussian` pieces have.
- A piece whose products span more than the four digits still gets term lists.

## Each change

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| The existing vector unpacking, enabled on processors | data, parity | 185, 53 | 113, 39 |
| The cursor; one kernel per column; bounds and products on vectors; planes on vectors | the same | 113, 39 | 77, 25 |
| 10 operations per product instead of 19 where the products lie within 2^32 of their sum; no conversion of absent table entries | data | 196 | 168 |
| Flags without arithmetic; a hash of 24 values rules out a dictionary; no `Arrays.fill` for padding. With the kernel per column | holder, parity | 140 | 121 |
| The same unpacking, and the margins' sums in registers | gradient, two runs | 117; 86 | 82; 79 |
| The producer packs 8 codes at a time, without a carried byte | packing the features of `freight`; `gaussian` | 280; 308 | 242; 282 |

In a cluster of 10 processors, one run each at 3 million/s and with only the first two changes of the nodes, the processors' kernels went from 2.6 to 1.7
times the time of the holders' parity, which had not changed. The second run was overloaded, so its absolute figures say nothing.

On a quiet machine with 400 processors, one run each and together with changes of the transport, the processors went from 820 to 622 ns per event at 6 million/s.
**At 1.5 million/s they gained nothing: 1,280 and 1,293.** Idle and spare processors are the suspects there, and whether the loss of the cache's profiles makes those more expensive is not measured.

## What it costs

An incubator module disables the linked classes of the ahead-of-time cache, and the start waits for nine kernels to be compiled. Two runs each:

| A processor's start | Before | After |
| --- | --- | --- |
| CPU seconds, with the cache | 1.8, 1.8 | 2.6, 2.5 |
| Resident MB, 2 s after the start | 87, 87 | 101, 100 |
| CPU ms for the kernels of its first 32 pieces | 3.3, 2.9 | 3.4, 3.0 |

Two starts that had lasted 15 s, and so had returned the compilers' memory, held 93 and 94 MB. A spare is as ready as before. A processor compiles only the kernels of the products. Its gradients, which only the `coded` plan needs, stay scalar.

## What went wrong

- **One kernel sometimes stayed boxed after C2 had compiled it**, and the start then waited 10 s for it. The receiver of `max` was a vector that a loop carried. C2 knows its
  class only from the type profile inside `DoubleVector.max`, which had too few calls to have one. With such vectors only as arguments, the product kernels compile
  without any allocation under `-XX:-UseTypeProfile`. Most of the older training kernels do not pass that check, although none was seen to fail in a node.
- **The kernel of 10 operations first assumed that a product's magnitude follows from its factors' exponents.** That is false for a subnormal factor beside a huge one. The proof
  showed it before a test did; `FixedPointProductsTest` has the case now.
- **The wrong guess** was that avoiding cache misses and mispredictions would speed up the producer. When both threads of a core are busy, the other thread fills those stalls, and only the work itself counts.

## Tried and dropped

| Option | Result |
| --- | --- |
| The producer transposes the rows in one sequential pass ([the patch](../experiments/processor-kernels/row-transposer.patch)) | 276 against 260 for `freight`, and 342 against 327 for `gaussian` |
| The same in tiles of 8 columns, without the sequential copy | 354 against 234, in separate runs |
| The producer validates the features from the packed headers, without a pass of its own ([the patch](../experiments/processor-kernels/validate-after-packing.patch)) | 361 against 371 for a whole `freight` request, and 349 against 337 for `gaussian`: that pass also loads the rows into the cache |
| The producer casts its rounded values to integers in a vectorized loop, instead of copying their bits | 214 against 223, but 235 against 218 with AVX2 |
| The holder combines a column for both parity pieces in one pass ([the patch](../experiments/processor-kernels/paired-parity.patch)) | 153 against 155, although a count of the instructions had predicted 15% less |
| No C1 for the Vector API's own methods | A start of 3.6 CPU seconds instead of 2.5 |
| `-XX:-AOTClassLinking`, so that the cache might hold the lambda classes | It holds none either way |
| 20 rounds of warm-up instead of 100 | 0.2 CPU seconds less, but the first parity pieces took 3 to 5 times as long |

## Left

A third of a data piece's time is now its 40 column headers and the calls around the kernels.
Every 512-bit access to an array crosses a cache line, and its cost is not measured.
The producer's packing remains at about 10 scalar instructions per value, because the client runs on Java 17 without the Vector API.
