# CSV speed and resuming

## Problem

The cluster is built for millions of events a second, and an event is 43 CSV fields. One thread parses
about 0.5 million such rows a second, so a plain reading loop would bound `produce`. It must also stay
prompt on a pipe, report the exact line of an invalid row, and resume without duplicates.

All figures are from a 32-core AMD EPYC machine with ext4 and the files in the page cache. Other work
held its load average between 95 and 200, so wall times are pessimistic and noisy; CPU time is the
steadier figure. Both include JIT warm-up.

- flights: the 2013 New York flights ten times over; 3,367,760 rows, 513 MB, short numbers.
- wide: 1,000,000 rows of 40 Gaussian values with 17 digits; 799 MB.

## Reading

One thread decodes the text and cuts it at record boundaries into blocks of `max_request_events` rows.
Up to 8 threads parse blocks with FastCSV and FastDoubleParser, and the sender takes them in order.
A block is one request, so nothing is regrouped. Each row below removes one change; three alternating
runs of the reader alone:

| Variant | flights, wall s | flights, CPU s | wide, wall s | wide, CPU s |
| --- | --- | --- | --- | --- |
| As built | 2.1, 2.8, 2.9 | 12.0 to 13.3 | 1.8, 2.2, 2.6 | 9.0 to 9.9 |
| One parser thread | 6.5, 6.7, 8.6 | 10.3 to 12.7 | 3.8, 4.1, 5.0 | 7.6 to 8.7 |
| `Double.parseDouble` | 2.1, 2.3, 3.0 | 16.1 to 17.4 | 2.5, 3.0, 3.3 | 20.9 to 22.5 |

- Parallel parsing gains 2 to 3 times for 10 to 20% more CPU.
- The fast double parser saves more than half of the CPU on 17-digit values, and a quarter on short ones.
- ParallelGC instead of G1 made no measurable difference (flights: 2.3 and 2.2 s against 1.7 and 2.7 s).
- Wrong guess: that the one cutting thread would be the limit. In a profile nearly all samples are in the
  parsers, split between FastCSV's scan and number parsing.

Cutting at every line break would be simpler but breaks quoted line breaks, so the cutter tracks quotes.
It also detects an unclosed quote at the end of the input, which FastCSV accepts. It does not count empty
rows, so they cannot move micro-batch boundaries. On a pipe it ends a block as soon as no input is ready.

The first version accepted empty surplus fields. That is unsafe: an unquoted `1,576` in a row whose last
value is missing shifts the columns and leaves just one empty surplus field. Any surplus is now refused.

## Writing

| Formatter, one thread after warm-up | CPU ns per result |
| --- | --- |
| FastCSV's writer with `Double.toString` | 278, 302 |
| A `StringBuilder` loop without any quoting | 191, 192 |

`Double.toString` is already the shortest round-trip form. The library's 3.4 million results a second
exceed what `produce` sends, so the hand-written loop was not worth its own quoting code. Syncing and
committing run on another thread.

## Whole commands

flights, 30 processors, 8+2, 97% labelled, three runs at a load average of about 180:

| Command | Rate | CPU s |
| --- | --- | --- |
| `produce` | 145,000, 246,000 and 530,000 events/s | 24.5 to 37.0 |
| `consume --output` | 1.17, 1.55 and 1.62 million results/s | 8.4 to 9.7 |
| `replay` (one run) | 380,000 results/s | 20.2 |

`produce` ran far below its reader, while the cluster competed for the same cores and disk.

On an idle 32-core machine with ext4, `bench/csv/run.sh` sends 40 features with 2% labels to a newly
started cluster of 20 processors. Three alternating runs, in millions a second, without the JVM's start:

| | 0.2.0 | Packed requests |
| --- | --- | --- |
| `produce`, 12 million `freight` rows | 0.98, 1.28, 1.55 | 1.38, 1.35, 1.35 |
| Its last whole interval of 2 s | 1.61, 1.66, 2.16 | 1.80, 1.79, 1.65 |
| Its user CPU seconds | 63, 62, 60 | 80, 83, 81 |
| `produce`, 4 million `gaussian` rows | not run | 0.70, 0.67, 0.79 |
| `consume` of the `freight` results | 1.90, 2.05, 2.05 | 2.10, 1.82, 2.31 |

The new version hashes on one thread, and parses and packs on up to 12 each. That pays for the packing
but shows no gain over 0.2.0, and misses the goal of 2 million. The rate rises for most of the run while
the new nodes compile, so these runs do not show whether the command or the cluster is the limit; a warm
cluster is still to be measured. On a loaded machine, the reading and the hashing thread each took 0.5 us
per `freight` row, so they would be next.

Tried and removed: parsing decimals of up to 15 digits by one division, and reusing the column builders.
The parsers took 17.3 and 17.6 CPU seconds for 4 million rows, against 16.5 and 18.7 before.

## The hashing thread

In a profile of `produce`, the hashing thread was the slowest serial stage, at 0.6 µs per `freight` row on a busy
machine: about half SHA-256, and a fifth the checksums that locate a changed event. That stage alone, in
wall ns per row; medians of 15 alternating passes in each of three runs:

| Variant | ns |
| --- | --- |
| Before | 546, 502, 468 |
| The checksums run on another thread meanwhile (kept) | 370, 344, 356 |
| SHA-256 reads the columns in place, through a `CodedOutputStream` | 428, 464, 456 |
| Both | 309, 316, 336 |

The splitting thread takes about 300 ns, so the second change would gain little more. The whole command was not
timed, since it needs more than the 6 cores that were free. `MaxNewSize=512m` was to save first writes to the heap,
but in one run it tripled the pauses and raised the resident size from 1.9 to 2.9 GB.

## `run` in one process

Wall seconds on the idle machine, with the JVM's start and both passes over the file:

| | 100 flights | 336,776 flights, gzip |
| --- | --- | --- |
| As built, with an ahead-of-time cache of its own | 0.63, 0.65, 0.62 | 1.74, 1.84, 1.75 |
| No cache | 0.94, 0.89, 0.68 | 2.48, 2.22, 2.08 |
| C1 only | 0.58, 0.57, 0.56 | 1.87, 1.81, 1.57 |
| ParallelGC | 0.69, 0.60, 0.60 | 1.78, 1.62, 1.43 |

C1 alone halves the CPU time here, but took 1.6 times as long on 4 million rows. Standardizing and
hashing rows on the worker threads cut that larger run from about 7 s to 5.

## The default producer id

| Derived from | Fault |
| --- | --- |
| The path | A copy is sent twice, and a reused name conflicts |
| The whole content | Correcting an invalid line changes the id, so the rows before it are sent twice. Needs a pass before sending, which a pipe does not allow |
| The first event (chosen) | Two files can share it, so the cursor also holds a hash of all committed events, and a different file moves on to the next id |

The hash is kept per column over parsed values, so it does not depend on request boundaries, which vary
with `--rate` and on pipes. The cursor repeats the hash of the first event. Without that, a live pipe under
a reused `--producer-id` would discard as many rows as were committed before it could fail.

## Continuing a result file

Truncating the file to the committed position would destroy a file that was named by mistake, and
trusting its last line would continue another cluster's file. Instead `consume` subscribes at the
committed position and compares bytes until it reaches the end of the file. Six SIGKILLs of both
commands at full speed on flights, two of which left a torn line, gave a file that `replay` accepts.
