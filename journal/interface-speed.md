# The rates of produce, the Kafka connector and Python

## Problem

At 4f7202e each interface missed its target: 2 million events/s for `produce`, and 1.5 million for the Kafka
commands and Python. **The final code has not been timed on an idle machine**, so no target is shown to be met
by three runs. `experiments/interfaces/measure.sh` takes these figures.

## Whole commands, partway

An idle 32-core AMD EPYC, with 20 processors, one broker and 8 partitions on its disk; `freight` rows, 2% labelled,
a new cluster for each group. Single runs, with the JVM's start. The variants precede the JSON scanner, the decimal
conversion, the read-ahead and the JIT option. "Parallel" is that collector with huge pages and a 1 GiB young generation.

| Run | Million/s | Best 2 s | CPU µs per event |
| --- | --- | --- | --- |
| Import of 12 million, 4f7202e | 0.72 | 1.38 | 15.4 |
| Predicted names, parallel (two runs) | 0.78, 1.00 | 1.25, 1.43 | 12.7, 12.3 |
| Also 2 MiB fetches, 10 decoding threads and a window of 256 MiB | 1.21 | 1.76 | 9.4 |
| One plain consumer, without its start | 0.65 | | |
| Export of 6 million, 4f7202e | 0.64 | 1.24 | 6.9 |
| Transactions that span polls, parallel; 1, 2 and 4 sending threads | 0.67, 0.80, 0.85 | 1.10, 1.21, 1.36 | 5.1, 5.5, 6.0 |
| One plain producer, without its start or transactions | 1.48 | | |
| `produce` of 12 million, 4f7202e (two runs) | 1.29, 1.46 | 1.98, 1.97 | 6.6, 6.9 |
| Splitting with `String.indexOf` (two runs) | 0.84, 0.94 | 1.04, 1.12 | 7.2, 6.9 |
| Python, 3 million from arrays, 4f7202e, new cluster | 1.00 | | |
| Messages built ahead: new cluster; second run | 0.88; 1.52 | | |
| With 1,024 requests in flight; also without packing | 1.53; 1.51 | | |

Python's second run also had warmer nodes, so the gain of building ahead is not isolated. Its `poll` returned 4.1
to 5.3 million results/s, and `consume --output` wrote 1.9 million/s. Of the import's third variant only the fetch
size was kept, as the likely cause of the collector's drop from 1.8 to 0.4 µs per event.

## The ahead-of-time cache delayed the JIT

The faster splitter was slower, but only with the cache. The profile showed `indexOf` as a scalar loop, so its
caller had not reached C2 after 6 million rows. The cache is trained on `subscription list`, and the likely
mechanism is `Tier2ProfileDelayFactor` (250) for methods without training data. With `-XX:-AOTReplayTraining`, the
two serial threads of `produce` took 0.87 µs per row instead of 1.55. The data commands now have that option.
They also use huge pages, since first writes to a growing heap were prominent in the import's profile; that was
measured only together with the parallel collector. The collector stays G1, because a second one in
`ECSTREAM_JAVA_OPTIONS` would stop the JVM.

## Each change by CPU time

Warm thread CPU time in µs per event, at a load average near 100, where unchanged code varied by 25%. Except for
the splitter, the variants ran concurrently on the same two cores, twice.

| Stage | Variant | `freight` | `gaussian` |
| --- | --- | --- | --- |
| JSON | Jackson | 4.4, 4.7 | 5.0, 4.4 |
| | Jackson with predicted names (removed) | 3.8, 3.7 | 4.4, 5.8 |
| | `FlatObjectScanner`, with a library for over 15 digits | 1.7, 2.3 | 3.7, 3.2 |
| | The same with `Decimals` (chosen) | 2.1, 2.1 | 2.7, 2.2 |
| CSV parsers | FastCSV and FastDoubleParser | 2.0, 3.2 | 3.9, 4.9 |
| | With `Decimals` (chosen) | 1.7, 1.7 | 3.1, 3.1 |
| | Also a branch-free split of unquoted lines (removed) | 2.7, 2.2 | 4.6, 8.2 |
| CSV reader | A loop over the characters; `indexOf` (one run) | 0.34; 0.23 | 1.09; 0.66 |
| | Before the read-ahead | 0.28, 0.28 | 0.58, 0.71 |
| | With the file read on another thread (chosen) | 0.21, 0.14 | 0.45, 0.36 |

`Decimals` divides once, and above 2^53 adds the exact remainder's quotient. It declines a value that is too near a
rounding boundary. The scanner leaves nesting, escapes and every error to Jackson, and a test compares the two on
mutated records. That test found that Jackson reads `-0` as 0.

## The next limits

The export's senders take 0.87, 1.26 and 2.16 µs per record with 1, 2 and 4 threads, because each `send` takes
the producer's shared locks. More needs several transactional producers, each with its own stored position.
A gzip file is inflated on the splitting thread.
