# Job updates and the model history

In 0.2.0 every node read the job from its configuration, and the handshake compared its fingerprint. Another
learning rate needed a new cluster. The goal was a change at one micro-batch, with no pause above 50 ms and no
misread producer.

## Where columns are mapped

| Option | Consequence |
| --- | --- |
| The source maps to its latest job, and the commit refuses a record of an older epoch | Every update refuses every request in flight, and those behind it |
| **The payload keeps the request's columns, and the holder maps them at dispatch** | No refusal and no work at the source. Every list of feature names must be kept |

What remains is validation: a value can be finite under one scaling and infinite under the next. The first version
accepted values below 1e158 under any practical job, and refused other requests in flight. The simulation's
data has -1e200, so it measured the first option too: 6 of the 99 runs with processor faults had no
acknowledgement for 51 to 75 ms. Now such a request carries its largest magnitude, which the commit compares
with the job's, and none of those runs has that pause.

A client that names no epoch gets the first job, even a new client. Taking the latest would misread a program with
fixed columns after one feature is replaced by another. For the same reason a plain export or import fails once the
features differ from the first job's.

`produce` hashes feature values for its cursor and its default id, so a new list of features would have
sent a file again. It hashes the columns of the oldest job that fits the header, which no update changes.

## Processors

Each message of data pieces carries the offsets, scales, loss and clip: 649 bytes for 40 features, against about
5 KB per piece and up to 32 pieces. The processor compares them with the last ones. Sending them once per
processor would save that, but a restarted processor would then be an erasure until a round trip had ended.
The effect on the main job's throughput was not measured.

## The pause

One shared 32-core machine, 10 processors, the flights file with its labels at 100,000 events/s from one `produce` of
0.2.0 and one of this release. Six updates rescale, append and remove features and switch between `adagrad` and
`ftrl`. The table has the longest output gap within 25,000 results around each update, and in as many windows
between updates. `replay` agreed on all 2,694,208 results of each run.

| Version | Load average | At updates, ms | Between, ms |
| --- | --- | --- | --- |
| Jobs stored as YAML | 28 | 26 to 72 | 11 to 55 |
| With a warm-up at start (four updates fell within the run) | 87 | 56 to 118 | 20 to 69 |
| Jobs stored in binary form | 22 | 13 to 24 | 10 to 20 |
| The same, again | 23 | 10 to 39 | 11 to 15 |

The loads differ, so CPU time decided. YAML needed no second codec, but the source, the sink and the holder each
parsed it on the path of the next result. Reading a job and converting the model took:

| | 40 features | 1,040 features |
| --- | --- | --- |
| YAML, first three updates | 49, 20, 12 ms | 52 ms |
| YAML after the warm-up | 7, 6, 5 ms | 45 ms |
| Binary after the warm-up | 5, 1.4, 1.1 ms | 4 ms |

## History

Versions live in the metadata, which is already replicated and has a checkpoint every 50 ms. A log at the sinks
would hold more versions of a wide model, but would need its own repair.

A checkpoint can pass an import without stopping at it, and the sink that proposes it may have followed the other
one. So a checkpoint carries the models around each change until the cluster's checkpoint has passed it.

## Checks

The simulation with job updates, rollbacks and freezes passed 999 of 1,000 seeds. Seed 889 found a bug in hedging,
unrelated to job updates and since fixed ([simulation.md](simulation.md)).
Of 40 seeds, 5 detect a dispatch that spans two jobs, 34 a stale scaling on a processor, and 38 a lost version.
