# Client failover

## Problem

When a source or sink is killed, paused or cut off, the client must continue on the other within about
200 ms. A paused node closes no socket, so only a timeout finds it, and a timeout of 100 ms also fires
for harmless reasons. Sequence numbers make a needless failover safe but not free: it resends a window
of up to 64 MiB, at the moment when the cluster is already slow.

All figures are from a 32-core machine that other work kept at a load average of 60 to 180.

## Decisions

Three mechanisms were measured on and off, three runs each, against the fake sources of the client's
tests. They were switched off in one build, but each scenario exercises only one of them.

| Mechanism | Scenario | With | Without |
| --- | --- | --- | --- |
| Probe after a refusal | requests received in 2 s of refusals, window of 400 | 421, 421, 421 | 7,589, 8,785, 9,026 |
| | time to commit that window afterwards | 101, 63, 74 ms | 73, 76, 101 ms |
| Clock that skips own pauses | failovers in 5 pauses of 300 ms (SIGSTOP of the test's process) | 0, 0, 0 | 2, 2, 4 |
| Reconnect every 100 ms | first commit after a source returns from a 6 s outage | 140, 25, 157 ms | 2,889, 3,393, 4,425 ms |

- **Probing.** After a refusal, or a second failover without a commit, one request is in flight, and each
  commit allows three more. The ramp had no measurable cost here; with a 10 ms commit it should take
  about five round trips.
- **The clock.** Timeouts use a clock that a 10 ms tick advances by at most 30 ms. The tick runs on the
  thread that reads the sockets, so after a garbage collection the waiting heartbeats are read before
  100 ms can pass. That is why each Java client owns an event loop instead of sharing gRPC's.
- **Reconnecting.** gRPC's backoff starts at 1 s and grows to 2 minutes. The Java client resets it on a
  timer, and the Python client sets it by channel options.

Chosen by reasoning, with no alternative measured:

- **A call to every source.** Heartbeats on the unused call tell whether a failover can help. While
  the controllers elect a leader every source is unhealthy, so the producer stays and resends nothing.
- **Returning to the preferred source** waits until nothing is in flight. That costs one commit latency
  and no duplicate. Without it, every failover would leave all producers on one source.
- **No keepalive pings.** A gRPC server closes connections that ping more often than every 5 minutes by
  default. A connection is replaced after 2 s without a heartbeat instead.
- **Unary calls are hedged** after 200 ms, not timed out: a short deadline would never let a slow model
  export finish, and a long one would stall position commits behind a paused sink.
- **The Python `send` blocks** and runs the same state machine on the caller's thread, which needs no
  futures and no locks. Small sends pay one commit latency each.

## Result on a real cluster

One Java producer at about 1,000 events/s and one subscriber, on a local 8+2 cluster. The worst latency
from send, in the 1.5 s after the fault, in three runs:

| Fault | Acknowledgement, ms | Result, ms |
| --- | --- | --- |
| none | 42, 56, 114 | 57, 83, 108 |
| the producer's source paused | 202, 173, 198 | 209, 183, 208 |
| the producer's source killed | 167, 134, 95 | 170, 135, 96 |
| the subscriber's sink paused | 47 | 168 |

The last row has one run, because in the other two the subscriber was reading from the other sink.

## A wrong guess

The Python client spent 2.0 to 2.9 s copying a frame of 2 million rows into one array, which looked like
its bottleneck. Using the frame's own memory cut that step to 0.2 to 0.5 s, but sending to a null source
went only from 0.51-0.73 to 0.69-0.71 million events/s, and plain arrays are no faster. The likely
limit is grpcio's hand-over between threads for each request of 500 events; it was not profiled.

## Client throughput

Events of 40 features, on a 32-core AMD EPYC that other work kept at a load average of 60 to 180, so
an idle machine does better. Ranges cover three runs. A *null source* acknowledges without storing, which
leaves the client's own limit.

| Client | Against | Events/s |
| --- | --- | --- |
| Java, `send(EventColumns)`, 1 producer | null source | 4.1 to 5.7 million |
| Java, `send(EventColumns)`, 4 producers | null source | 12.5 to 13.7 million, at about 290 ns of CPU per event |
| Java, `send(Event)`, 1 producer | null source | 2.1 to 2.7 million |
| Python, `send` of arrays or a frame | null source | 0.69 to 0.82 million |
| Python, `send` of arrays or a frame | local 8+2 cluster on ext4, 2% labelled | 0.11 to 0.35 million |
| Python, `poll` into arrays | the same cluster | 0.9 to 2.9 million |

`clients/python/examples/measure_throughput.py CLUSTER_YAML 1000000` measures the last two rows.
