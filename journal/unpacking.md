# Unpacking, products and training on packed rows

## Problem

In a profile at 1.5 million `freight` events/s under 8+2, the arithmetic and the packing took 0.6 CPU
seconds per million events in the processors, 0.3 in the holders and 0.1 in the sinks, of a budget of 2.4
for all nodes. Half of the processors' share was unpacking, standardizing and measuring columns, in scalar
loops with a mispredicted branch for each missing value. At label share 1, a holder also expanded every row
to 320 bytes, which the serial update chain then fetched from memory.

## Method

Nanoseconds of thread CPU time per event: the fastest of 50 to 600 passes over 64 micro-batches of 500
rows, with each role's collector and modules. The variants ran at the same time in separate JVMs, on a
Zen 4 virtual machine that other work kept at a load average of 50 to 150. The same loop varied by 20% between
runs, so compare only within a row. Every variant decoded the same margins.

| Stage | Roofline | Before | After | AVX2: before | AVX2: after | `gaussian`: before | `gaussian`: after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Processors, data pieces | 65 | 296 | 165 | not run | 159 | 365 | 241 |
| Processors, parity pieces | 20 | 73 | 54 | not run | 49 | 68 | 52 |
| Holder, data pieces | 15 | 34 | 32 | 31 | 33 | 72 | 78 |
| Holder, parity pieces | 45 | 188 | 95 | 228 | 123 | 207 | 130 |
| Gradient of packed rows, all labelled | 35 | 192 | 67 | 216 | 84 | 214 | 84 |
| Sink, none lost | 10 | 39 | 22 | 40 | 25 | 42 | 23 |
| Sink, two lost | 12 | 44 | 21 | 46 | 24 | 44 | 19 |

The rooflines are estimates for a whole core at 3 GHz with two 256-bit adders: 1.2 cycles for each
division, 1.4 for the 11 additions of an exact product, and 0.3 to unpack a code with vectors. Pieces
have 136 bytes per event instead of 137, and replies 19.

## Each change

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Bounds from the column header; narrow columns by lookup; table rows without a branch; three bins where they suffice. Built together | data pieces | 296 | 224 |
| Planes are signed blocks, read to float64 with their bounds; a dictionary is expanded by FMA | parity pieces | 72 | 61 |
| Reused reply arrays, with estimates in vectorized loops | sink, two lost | 41 | 20 |
| Codes become float64 by an integer addition to a shifter; table rows as a bit mask; a warm-up with pieces of real size | data pieces, as a share of the old code beside it | 76% | 56% |
| A matrix is prefetched before its headers are read | `gaussian` data pieces | 340 | 250 |
| Vector unpacking, with the division by a power of ten as a corrected product | holder, parity | 165 | 110 |
| Vector packing of planes | the same | 103 | 95 |
| The gradient is computed by column, from the packed rows | gradient | 192 | 67 |
| Small requests are joined by column and packed once: 5 of 100 rows | holder, all pieces | 456 | 326 |
| The same, 50 of 10 rows | | 656 | 581 |
| The same, 50 of 10 `gaussian` rows, which are plain: a loss | | 461 | 531 |
| `-XX:FreqInlineSize=50` in processors. The kernels become 4% slower | C2's CPU time, ms | 745 | 415 |

The gradient now unpacks within the serial chain. That is still less than the 85 ns which the chain took
for expanded rows in a cluster ([source-cpu.md](source-cpu.md#serial-work)), and alone it would allow 12 to 15 million
events/s. A waiting run holds 72 bytes per row instead of 320.

## In a cluster

10 processors, 2 sources and 2 sinks on the same machine, for 32 s from a cold start. The old and the new kernels
ran at the same time in two clusters of one commit, with the joining of small requests in neither. **Other work
overloaded the machine, so no pair held its rate**, and the costs per message were far above the usual ones.
No result was wrong. CPU ns per checked event, old and new:

| Offered events/s, label share | 400,000; 1 | 800,000; 1 | 800,000; 0.02 |
| --- | --- | --- | --- |
| Checked, in millions | 11.0, 11.6 | 6.4, 6.6 | 7.0, 9.1 |
| Processors' event loops | 1,656, 1,296 | 1,892, 1,602 | 1,699, 1,267 |
| Processors' C2 | 262, 111 | 486, 183 | 460, 133 |
| Sources' workers | 650, 378 | 552, 413 | 572, 410 |
| Sinks' workers | 109, 69 | 129, 86 | 114, 75 |

In profiles of two runs that held 500,000 events/s, at different times, the processors' kernels took about 525
and 310 ns. The whole event loop took 1,528 and 1,506 in two such runs, also at different times, so that
comparison shows the machine's noise. A processor's start takes 0.2 s less in C2, and 0.1 s more in its
other threads. 400 processors were not run.

## What the JIT does

- JDK 25 vectorizes a loop of float64 arithmetic, or one of long arithmetic, but none that moves bits
  between the two. The branch-free masks of the old standardizer and range scan were therefore scalar.
- It vectorizes only if the profile shows enough iterations. The old warm-up had mostly pieces of one or two
  rows, and left a loop at 2 ns a value instead of 0.6.
- A vectorized loop over 63 rows still runs 7 of them in scalar code, which is a third of its time.

**The wrong guess** was that parsing column headers is arithmetic. It was 18% of the `gaussian` profile
because each header is a cache miss whose address depends on the previous one.

## Tried and dropped

| Option | Result |
| --- | --- |
| The Vector API in processors | Not built. It would save an estimated 100 ns, but a start then takes 3.0 CPU seconds instead of 1.6 ([active-groups.md](active-groups.md)), and 80 processors restart under load |
| Planes of whole bytes | Not built: 7 more bytes per event on the network for an estimated 12 ns |
| `-XX:SuperWordAutomaticAlignment=0`, to shorten the scalar iterations | 181 against 165 |
| `-XX:LoopMaxUnroll=8`; 4 | 167; 279 against 165 |
| Two columns in one product loop | No longer vectorized: 106 against 51 ns per column |
| A product loop of 8 additions for columns that allow it | 166 against 171, for a third loop |
| The corrected product in processors too | 163 against 166 |
| Array sizes that keep all bins at one alignment | 10% of the loop alone, and nothing in the stage |
| A list of table rows, from a second pass over the codes | 24 ns, against 13 for the mask |
| `-XX:InlineSmallCode=600` | C2 took 540 ms instead of 745 |

## Left

Processors remain at 2.5 times their roofline: the product loop is 30% of their kernels, scalar unpacking 30%.
Joining small requests still converts every value; merging their codes would save the encoder's 150 ns.
