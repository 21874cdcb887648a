# Result delivery from two sinks

## Problem

A subscriber of 0.3.0 read from one sink. It left that sink after 70 ms of silence, or when one of three detectors found
lag, a sudden delay or a slow link. Each fault therefore cost at least a timeout, and the timeouts doubled when they
repeated. The goal is that one sink's fault adds no pause above 50 ms.

## Options

| Option | Rule |
| --- | --- |
| Detectors | As in 0.3.0 |
| Twice | Both sinks send every result, and the first copy wins. `experiments/result-delivery/send-twice.patch` |
| Notices | One sink sends results, and the other its end offset every 5 ms. What is 15 ms late is fetched, and the winner of that race continues |

### In a model

`ModelSinks` runs the client's state machine in simulated milliseconds, with no noise. Both sinks have each result at once.

| | Twice | Notices |
| --- | --- | --- |
| Results received per result delivered, without a fault | 2.00 | 1.00 |
| Worst latency, ms: no fault | 1 | 1 |
| Kill | 1 | 2 |
| Stutter, or pauses of 2 s, of alternating sinks | 1 | 24 |
| The sender's link at 0.1; 0.5; 0.95 of its need | 1; 1; 1 | 22; 25; 17 |
| Useful share of the subscriber's own link during a backlog | 0.50 | 0.94 to 0.95 |

### On a cluster

`experiments/result-delivery/measure 400000 ...`: 10 processors, 400,000 `freight` events/s, one AMD EPYC machine. A proxy
before each sink counts bytes and injects a fault of 2.5 s at the sender. The delay is relative to a directly connected
subscriber of the same build. Each option ran twice, alternately, and notices a third time. **Other work kept the load average at 100 to 220 on 22
cores, so only the bytes are reliable.** The row without a fault shows the noise, and the first run of notices fell into a backlog.

| | Detectors | Twice | Notices |
| --- | --- | --- | --- |
| Bytes per result | 19.5; 19.5 | 39.0; 38.7 | 20.8; 19.9; 19.6 |
| Subscriber's I/O thread, ns per result | 219; 216 | 240; 203 | 191; 219; 278 |
| Both sinks, ns per result, all their work | 1,785; 1,357 | 1,630; 1,041 | 1,696; 1,486; 1,485 |
| Worst delay, ms: no fault | 27; 51 | 25; 58 | 210; 121; 37 |
| Connections closed | 80; 70 | 35; 107 | 278; 155; 121 |
| Pause | 64; 79 | 14; 66 | 65; 45; 31 |
| Stutter | 78; 64 | 4; 57 | 113; 70; 39 |
| 1% of the reads held for 200 ms | 106; 62 | 38; 100 | 118; 40; 18 |
| Link at a tenth | 153; 161 | 9; 36 | 80; 60; 33 |

The sinks' CPU time for each further subscriber came out between -32 and 183 ns per result, which is noise. These runs neither
show nor refute the limit of 50 ms. Notices had the two worst runs without a fault, which is unexplained.
Closed connections were their worst fault in every run. That is the first failure in the process, so cold code in gRPC is a
possible cause. Repeat them on an idle machine.

## Decision

Notices. Twice has the shorter delay by about 23 ms, and needs no timer. But it doubles the subscriber's input, to 390 MB/s at
10 million results/s, and halves the rate at which a backlog drains when that link is the limit.

Subscriptions with a filter use twice. Their scans are 20 ms apart, so a notice would always look late, and their
responses are small. The price is that both sinks scan for every filter; that was not measured.

## Details and wrong guesses

- **No new RPC.** A bidirectional call seemed necessary to start a fetch or to skip ahead. Replacing the call costs the same
  round trip, because a creation token lets the sink start without the controllers. The cancellation also drops
  what is queued for a slow link. A sink of 0.3.0 ignores `notices_only`, and the subscriber drops its duplicates.
- **A backlog is always late.** Without a limit, a subscriber that catches up would race all the time. After a race it
  waits nine times its duration, unless it reaches an announced offset promptly. The wait does not apply once results stop for
  15 ms plus twice the longest recent wait.
- **The first rule let a slow sender win.** A race ended at the offset that had started it, to which the sender was already
  close. A link at half its need reached 50 ms in the model. With the latest announced offset as the target, it is 25.
- **`HedgePolicy` does not fit.** It needs each item's latency, and its margin starts at 75 ms.
- **A release is no error while another sink delivers.** A slower call may ask for an offset that the subscriber has
  already committed. Only the refusal of a new call at the next offset counts, and only once every sink has failed.
- **Commits** are repeated at the other sink after 20 ms instead of 200, because a thread that waits for a commit does not poll.
- The planted bug `deliver-overlapping-results` fails 26 of the 30 seeds with filters, but only one other seed. For
  subscriptions without a filter, the shared traces and `SubscriberTest` cover overlaps.
