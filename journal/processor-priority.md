# A lower priority for processors that share cores

**Decision: every node keeps the default priority, and processors [exit on one core](#exiting-on-one-core).** The rejected change is in
[experiments/processor-priority](../experiments/processor-priority/README.md).

All runs had 400 processors, 8+2 and label share 0.02 on a 32-vCPU AMD EPYC virtual machine with ext4.
Each killed 80 processors at once and restarted them. No result was wrong.

## Problem

The [independent check](independent-check.md) saw output gaps of up to 84 ms at such kills, against
the 50 ms of P5. Acknowledgements stalled too, although they need no processor.

- **The exits cost about 2 CPU seconds.** In a kernel profile of one kill on an idle cluster, two
  thirds of that was the page allocator's lock. A processor frees about 5,300 small pages, 2,500 of
  them the writable part of its class archive.
- **The other nodes wait for a core.** During a gap of 86 ms, `/proc/PID/task/TID/schedstat` showed
  threads of the sources, sinks and controllers waiting 12 to 36 ms at a time in a run queue. An event
  passes through several of them. In five other kills, a real-time probe on every core was never
  delayed by 20 ms, so disabled interrupts alone do not explain the gaps.

The guess: exiting and starting processors would yield to those threads at a lower priority.

## First trial

One cluster at 1.5 million events/s, the policy changed between runs, beside a light build job:

| Processors' policy | Gap at the kill, ms | Gap from the restart on, ms | p99.9, ms | Hedged micro-batches |
| --- | --- | --- | --- | --- |
| Default | 34, 30, 23 | 23, 41, 29 | 66, 66, 74 | 0, 45, 0 |
| `nice -n 5` | 15, 26, 13 | 32, 30, 21 | 41, 55, 32 | 14, 14, 11 |
| `nice -n 15` | 23, 13, 22 | 40, 28, 36 | 51, 39, 42 | 48, 0, 16 |
| `SCHED_IDLE` | 21, 17, 24 | 28, 24, 32 | 44, 35, 48 | 244, 8, 235 |

Nine more kills under `nice -n 5` gave 15 to 46 ms. That looked like a gain, so it was committed.

## Alternating commits

On a machine that ran nothing else, three clusters of each commit alternated. Each cluster had four
runs of 18 s at 1.5 million events/s, then one at 3 million.

| | Default (faa112f) | `nice -n 5` (5c7b272) |
| --- | --- | --- |
| 1.5 million/s: gap at the kill, median and range, ms | 23 (14 to 49) | 25 (16 to 35) |
| Gap from the restart on, ms | 25 (20 to 44) | 24 (17 to 36) |
| p99.9, ms | 52 (45 to 79) | 51 (46 to 80) |
| 3 million/s: gap at the kill, ms | 32, 16, 26 | 27, 26, 25 |
| Gap from the restart on, ms | 33, 26, 34 | 27, 27, 135 |
| p99.9, ms | 74, 86, 211 | 100, 200, refusals |
| Hedged micro-batches | 0, 0, 9 | 65, 102, 147 |

The first trial's gain did not recur. At 3 million events/s, `nice` was worse in all three pairs, and its
hedges suggest that live processors then wait for a core.

The independent checks point the other way: with `nice` they missed P5 in 3 of 11 kills (up to 81 ms),
and without it in 7 of 11 (up to 101 ms). Those runs did not alternate. So `nice` may help on a machine
where the gaps are long, but it does not keep P5 there either, and it costs the highest rate.

## Exiting on one core

The last thread of a process frees its memory. So only that thread needs other treatment, and the
threads that score can keep their priority. A JVM has several threads that never run. If they have a low
priority, or queue for one core, one of them exits last.

A quiet machine, `freight` at 1.5 million events/s, three clusters, each with the default first and
then the variants. Only the victims' idle threads were changed:

| Idle threads | Gap at the kill, ms | Worst latency, ms | Sending the 80 signals, ms | Until all had exited, ms |
| --- | --- | --- | --- | --- |
| Default | 21, 43, 24 | 69, 118, 85 | 87, 59, 45 | 125, 146, 105 |
| `SCHED_IDLE` | 20, 25 | 60, 69 | 27, 22 | 110, 96 |
| Pinned to one core (chosen) | 22, 25, 16 | 51, 62, 42 | 9, 11, 8 | 669, 755, 571 |

The order favours the variants, whose JVMs were warmer, so the first two columns are weak evidence. The
time to send the signals does not depend on that: it shows how long an unrelated process waited for a
core. The price is a slower exit, about 8 ms per processor, also in `cluster stop`. The launcher pins the
threads where processors outnumber cores; `ecstream node` does not.

With the pinning built in, three clusters had four kills each. The gaps were 19 to 28 ms at the kill (worst
latency 65 ms) and 27 to 45 ms in the 17 s from each restart on (96 ms), against 22 to 28 ms in the second
before the first kill. The host withheld 0.1 to 0.5 cores. One cluster confined to 24 cores had gaps of 21 and
37 ms and a p99.9 of 63 ms. No result was wrong.

## Left open

- Two gaps after a restart, of 45 and 29 ms, coincided with a node's disk thread waiting 29 and
  26 ms in a run queue while other cores were idle. Why it waited was not established.
- Not tried: fewer small pages per processor. Huge pages for `malloc` could replace about a quarter of them.
