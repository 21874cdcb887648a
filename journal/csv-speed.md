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

`produce` ran far below its reader, while the cluster competed for the same cores and disk. These need
measuring again on an idle machine.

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
