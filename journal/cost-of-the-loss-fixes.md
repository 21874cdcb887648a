# What the fixes after 205fe471 cost on the event path

The fixes copy a manifest's columns, reopen idle segments, charge subscribers' reads and count the Java clients' timeouts from their last progress.
205fe471 and 7ab901d6 ran alternately, three times each, on one shared 32-core virtual machine. The later commit also has the challengers and the changes of flow control, so this does not time the fixes alone.

Each run used `experiments/one-machine/measure.sh freight '--processors 100'`, with `--unique-ids`, a label share of 0.02, 2 processors of each group paused, and 10 s for each rate. No result was wrong or missing. The file system was not recorded.

| Events/s | Commit | Median, ms | p99.9, ms | Nodes' CPU seconds per million events | Steal, cores |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 205fe471 | 77, 14, 13 | 241, 61, 58 | 170, 190, 177 | 9.7, 0.2, 0 |
| | 7ab901d6 | 15, 13, 13 | 32, 47, 34 | 177, 160, 152 | 0, 0, 0 |
| 1.5 million | 205fe471 | 69, 21, 16 | 185, 68, 125 | 4.21, 3.31, 2.73 | 10.5, 1.5, 0 |
| | 7ab901d6 | 78, 17, 16 | 382, 46, 28 | 4.29, 2.64, 2.62 | 10.4, 0, 0 |
| 5 million | 205fe471 | 5,591, 114, 26 | 10,805, 636, 48 | 3.05, 2.40, 1.74 | 17.8, 8.1, 0 |
| | 7ab901d6 | 44, 29, 28 | 135, 64, 46 | 2.17, 1.89, 1.82 | 5.7, 0.1, 0 |

Steal explains most of the spread, and only the third pair had none. In that pair the CPU time was 4% lower at 1.5 million events/s and 5% higher at 5 million.

The Python client, `produce`, `consume` and the Kafka import and export were not timed. In one run each on four contended cores, `kafka join` took 39 instead of 36 s for 8,000 events/s.
