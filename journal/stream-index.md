# Looking up a run's streams

## Problem

A sink sends each stream name to a subscriber once, and afterwards its index ([result-size.md](result-size.md)). With 10,000 streams, the lookups took 74 to 86 CPU ns
per event, a tenth of the sinks' time. A micro-batch of 500 events has about 300 distinct names. Each was copied, hashed and compared with loads that depend on its length,
and its slot, offset, length and bytes were in four arrays, which are cold when a run arrives.

## Options

The method is that of [processor-kernels.md](processor-kernels.md#method): median ns per `freight` event on a busy machine, one run each. The table was in the cache, so these figures omit the misses.

| Option | Stage | Before | After |
| --- | --- | --- | --- |
| Masks instead of length-dependent loads; offset and length in one array | sink | 52 | 49 |
| Each name is read from the message as three words, by a method per word, and stored as a record of 32 bytes | sink | 63 | 56 |
| **The same, with the words of all names read in one loop** (chosen) | sink | 63 | 35 |
| The producer's dictionary without a branch on whether a name is new ([the patch](../experiments/stream-index/branch-free-dictionary.patch)) | producer | 67 | 67 |

`TextIndex` touches two arrays per name instead of four. It starts with 128 KB instead of 1.2 MB, which matters for a subscriber that reads a few streams, and it grows to at most 2.1 MB.
The bytes that a subscriber receives are the same.

The producer's variant removes a misprediction in 40% of the rows, and adds a pass. On a core whose other thread is busy, that is no gain.
