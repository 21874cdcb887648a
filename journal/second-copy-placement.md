# Where the second copies of two sources go

## Problem

Each of two sources receives every event: half from producers and half as copies. At 1.5 million
`freight` events/s that is 124 MB/s, and a machine in the fleet of 400 had received only 140.

## Options

| Option | Outcome |
| --- | --- |
| Copies on the other source only | Sources received 124 and 125 MB/s; p99.9 319 ms in one run of 20 s |
| Always the least busy of the other source and the standby sink | Sources received 62 to 98 MB/s. But a source and a sink could no longer fail together without stopping the output (simulation seed 162), and a standby with 1.6 to 2.9 cores of steal coincided with p99.9 of 259 to 1,948 ms |
| **The standby only while 256 KiB more are unconfirmed at the other source** | Chosen. Sources received 102 to 121 MB/s; p99.9 110, 119 and 136 ms in runs of 12 to 20 s |
| The processors' pieces as the second copy | Not prototyped. It would lower a source's input to 62 MB/s, but makes processors stateful |

The runs did not alternate, and the machines' noise is larger than the difference, so **a gain in latency is
not shown**; only the lower input is. The cost: above about 40 MB/s per source, output waits if a
source and the standby sink fail at the same moment.
