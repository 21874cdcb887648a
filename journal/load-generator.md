# A pool of rows and an independent reference

**Problem.** The load generator of 0.2.0 computed each row once to send it and once or twice more to
check it, on the cluster's own cores. Its reference was the product's `Learner`, so it could not
detect a wrong kernel. Freight rows cost about 3 us each to draw, which excludes drawing them per event.

**Decision.** Rows come from a pool of 350,003, and a request is a view of it plus new event ids. The
count is prime, so micro-batch boundaries differ in each cycle. One thread applies the model's formula
in plain float64, using each margin for both the check and the update. Rows repeat, so a result that
was computed from the same row of another cycle would pass; ids, order and model versions do not repeat.

**Numbers.** On a machine with more runnable threads than cores, checking takes 0.09 to 0.11 CPU
seconds per million events at label shares 0.02 and 1.0, and the sending threads 0.05 to 0.10.

**Rejected.**

- Four rows per inner loop was slower (76 to 135 ns an event against 45 to 79), and two partial sums
  per row gained nothing measurable.
- A formula for AdaGrad and FTRL: AdaGrad divides by the gradient's norm, so a sum that is exactly 0 in
  the product and 1e-16 in float64 moves a weight by 1e-7. Those jobs use the bit-exact reference.

## Feeding and checking 10 million events/s

**Problem.** The generator and checker of 0.3.0 took about 0.6 CPU seconds per million `freight` events
once compiled, so 6 cores at 10 million/s, and one thread checked everything. In a JFR profile, about half of
the samples were the Java client validating and packing rows that it had packed a second earlier.

**Decision.** A producer whose requests are full packs each request once and sends the same
`PreparedRequest` in every cycle. Its event ids then repeat too, with a period of one pool, or less above 4
producers (87,500 events with 16), and its request boundaries no longer shift between cycles. The checker takes a result
to be of the nearest event with that id. Losing or repeating exactly a whole period escapes the order check,
but not the producer's total. `--unique-ids` restores the earlier behaviour, and the comparison with Flink uses
it, because that peer's producers compress every request. Predictions are checked on a thread of their own.

**Numbers.** CPU seconds per million offered events, by thread, over 8 s. 20 processors of 0.3.0, 1.2 or
1.5 million events/s, label share 0.02, on 22 cores with a load average of 90. The cluster fell behind in most of these runs,
which understates both columns.

| Threads | 0.3.0, three runs | Now, four runs | `--unique-ids`, one run |
| --- | --- | --- | --- |
| Senders | 0.25 to 0.32 | 0.008 three times; 0.073 | 0.38 |
| The client's I/O | 0.18 to 0.21 | 0.18 to 0.26 | 0.21 |
| Predictions | 0.05 to 0.07, with the next row | 0.05 to 0.06 | 0.06 |
| Order, attributes, latency | | 0.025 | 0.025 |
| All | 0.51; 0.57; 0.62 | 0.32; 0.33; 0.35; 0.48 | 0.72 |

The whole process, with the compilation that outlasts a warm-up of 10 s, went from 0.81 to 0.53 in one pair of runs.
The subscriber's one I/O thread is now the busiest, with about 0.09, so it should saturate near 11 million/s.

Without a cluster or a client, against a stub that returns precomputed results, 16 producers offered 10 million/s for 6 s
after a warm-up, on the same busy machine. Single runs:

| Reference | Label share | Million results/s | Highest check lag, s | CPU seconds per million |
| --- | --- | --- | --- | --- |
| `formula` | 0.02 | 10.0 | 0.04 | 0.15 |
| `formula` | 1.0 | 10.0 | 0.3 | 0.18 |
| `exact` | 0.02 | 9.7 | 2.6 | 0.20 |
| `exact` | 1.0 | 8.5 | 8.3 | 0.31 |

So `exact` does not keep up at that rate. Alone, it costs 105 to 135 ns an event at share 0.02 and 175 to 225 at 1.0.

The formula, in ns an event at shares 0.02 and 1.0, best of 12:

| Variant | 0.02 | 1.0 |
| --- | --- | --- |
| One flat array (0.3.0) | 48 | 72 |
| **An array per row**, so that the gradient's loop can vectorize | 46 | 44 |
| The exponential in the margin's loop | 64 | 63 |
| Four partial sums | 53 | 90 |

**Not built.**

- New ids in a prepared request would keep ids unique, but that is public API for a benchmark alone.
- Gradients from the reported predictions would make every micro-batch checkable in parallel. One wrong
  prediction would then make all later ones count as wrong.

## Generators on several machines

**Problem.** Runs with 6 and 8 sources measured their single generator's link.

**Decision.** Events are a function of the seed, so the checker sends a generator only the schedule's parameters and
a checksum of the pool. Generators return counts and acknowledgement times. Latency is the checker's receipt
time minus the scheduled time, both on the checker's clock, so an offset cannot enter the figure except by making an event leave late or early.

A generator reads the checker's clock every 50 ms. Each reading bounds the offset from both sides, with no
assumption of symmetric delays. It uses the best lower bound of the last 5 s, so that events leave late rather than early,
and reports the distance between the bounds. The usual midpoint would halve the error but could understate latency. A single
synchronization at the start would drift by 60 ms in 10 minutes at 100 ppm, and NTP would leave the error unknown.

**Numbers.** Two generators on loopback, 1.2 million events/s, load average 80: errors of 0.66 and 0.71 ms. Not yet run
between machines.

## Measuring a backlog

0.3.0 divided CPU time by the events that were due after the warm-up. Under an overload the generator may never
reach those, so rates and CPU time now count results by their arrival. The CPU time of a catch-up alone
flatters a cluster that ingested the backlog during the outage, so the report also has both periods together.
