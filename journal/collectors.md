# Sources and sinks keep ZGC

## Problem

ZGC has load barriers, no compressed pointers, and no huge pages unless the host allows them for shared memory. A prototype with the parallel collector had saved 10% of a
source's CPU time and 5% of a sink's, without a test of its pauses.

## Measurements

One run each of `experiments/event-path/measure` at 1273ace9, on an otherwise idle 32-core machine: 400 processors, 2 of every group paused, `freight`, label share 0.02.
G1 had `MaxGCPauseMillis=10`. G1 and the parallel collector had 4 threads and a fixed heap of 3 GiB.

| Events/s | Collector | Source, ns per event | Sink, ns | p99.9, ms | Longest pause, ms | Steal, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 million | ZGC | 1,537 | 1,024 | 29 | | 0 |
| 1.5 million | G1 | 1,584 | 1,055 | 91 | 35 | 0 |
| 1.5 million | Parallel | 1,430 | 909 | 30 | 13 | 0 |
| 6 million | ZGC | 1,082 | 616 | 1,135 | | 1.6 |
| 6 million | G1 | 1,186 | 597 | 135 | 43 | 0.5 |
| 6 million | Parallel | 1,080 | 653 | 633 | 41 | 2.4 |

At 6 million/s the machine was nearly saturated, so those latencies follow the steal and not the collector. In the parallel collector's run at 1.5 million, the unchanged processors
and controllers were also 6% cheaper, so its own gain there is between 1 and 7%.

## Decision

ZGC stays. A young collection of 40 ms leaves 10 ms of P5's 50, and these runs were too short for an old collection under load. The gain is within the noise at the rate where CPU time matters.
