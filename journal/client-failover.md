# Client failover

The producers' current design is in [One hedge policy](#one-hedge-policy-for-producers). The sections before it
describe the first design, whose probing, clock and reconnecting remain.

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

## One hedge policy for producers

### Problem

0.3.0's producer left a source through a stall timeout, an inactivity timeout, a lag timeout with a drain, and
a detector of transit delays, and returned after one of two delays. Each had its own doubling. Python had other
ones, and an estimator of its caller's backlog. None ran in the simulation. A slow link cost Python 0.4 to 0.6 s
([link-stalls.md](link-stalls.md)).

Both clients also reported "nothing from there on was committed" for an invalid request while an earlier attempt
was unanswered. A job update can make that attempt valid, and it then commits.

### Design

`RequestSender` has no I/O, and `HedgePolicy` makes its decisions. A hedge changes the active source, and each call
has its own next sequence, so a call never gets a request twice unless it has refused it.

- **An invalid request** counts as a refusal while another open call has it. Then the client opens its own id with
  a new token and its epoch as the expected one. That fences the attempts on ended calls, and returns the final
  sequence. If another instance was faster, the outcome is reported as unknown.
- **A repeated request is no latency sample** (Karn's rule). A source answers a duplicate at once, which would pull the
  baseline towards 0. Chosen by reasoning, as were the next two.
- **The baseline is a mean of clipped samples.** The first draft fell quickly and rose slowly, so it tracked the minimum.
- **The budget is earned when a request is added,** not when it commits: a link at a tenth of its need would repay a
  debt ten times more slowly, just when a hedge is needed.
- **A source without answers for 2 s** gets a new call and connection, unless it reports throttling or ill health. That
  timeout doubles, or a message that takes longer would never arrive.

### Figures

`SourceFaultTest` simulates 1,500 requests/s, commits of 10 to 15 ms, and links of three times the need. Faults last 20 s,
and the traffic is that of the whole run of 40 s. Highest latency, and requests sent twice:

| Fault of the assigned source | First version | A return needs budget (chosen) |
| --- | --- | --- |
| Killed | 29 ms, 0.1% | the same |
| Paused | 73 ms, 0.2% | the same |
| Receives nothing, heartbeats arrive | 73 ms, 0.5% | the same |
| Link at 10% of the need | 74 ms, 1.1% | the same |
| Link at 90% | 121 ms, 3.8% | 66 ms, 3.7% |
| Stalls of 200 ms, twice a second | 76 ms, 1.8% | the same |
| Commits take 300 ms | **304 ms, 34%** | 75 ms, 4.2% |

A slow source answers at once what its hedge has committed, so it looked healthy again after 0.4 s. The producer
returned until the budget was spent, and then could not leave. Now it returns only while a hedge could undo that.

| Commits of all sources take | First version | Samples survive a return, which needs budget | And no failure timeout below the recent latency (chosen) |
| --- | --- | --- | --- |
| 100 ms; 2 and 16 sources | 0.9%; 2.5% | 0.9%; 3.5% | the same |
| 300 ms | 5.0%; 5.0% | 4.5%; 4.5% | the same |
| 1,000 ms | **98%; 98%** | 19%; **95%** | 19%; 14% |

These are requests sent twice in the 20 s after the change. The wrong guess was that the budget bounds them. A hedge from a
*failed* source is free, and a source that receives a second of repeated requests makes no progress for 400 ms, so each hedge
caused the next. An election of 450 ms repeats 167 ms of input, with 2 or 16 sources: while two usable sources have the
oldest request, no third gets it.

With a blocking Python caller (`test_slow_source.py`, links at 40 to 100% of the input), the highest latency is 0.17 to
0.20 s; the test's limit was 0.7 s before. The price: where both sources are equally slow, the old producer sent nothing twice, and
this one repeats 0.8 to 10% of the events.

The two languages also agreed on 300 random traces of 400 inputs, with 2,275 failovers, which were not kept.

On a local cluster (2+1, ext4, 200,000 `freight` events/s, label share 0.02, load average 48), `bench --fault-node source-0`
gave these highest result latencies in the 2 s of the fault, in one run each: 114 ms for a kill and 92 ms for a pause. Without a fault
they were 21 to 172 ms. At a load average of 107 that cluster was saturated, and one producer once had no acknowledgement for 4.4 s after the
source's restart; the cause was not found.

Python's `send` of 400,000 events to such a cluster reached 0.25 to 0.36 million events/s, and 0.3.0's client 0.28 to 0.35
(three alternating runs after a warm-up, at a load average of 104).

### Sending at once

The 4 ms linger that collected bundles is gone, because the source is the one batching point. One producer sent 750,000
events/s in prepared requests, over loopback, to a source that only acknowledges, 5 to 10 ms later. CPU time is that of the
sending and the I/O thread, in 6 s after a warm-up of 10 s. Three alternating runs on a 32-core machine at a load average of 27 to 42:

| Client | CPU per event, ns | Median acknowledgement, ms |
| --- | --- | --- |
| 0.3.0 | 258, 293, 264 | 10.6, 11.1, 10.9 |
| 0.3.0 without the linger | 388, 325, 342 | 8.3, 8.0, 8.1 |
| `RequestSender` | 419, 371, 361 | 8.9, 8.4, 8.1 |

So 2.5 ms cost 0.08 of a core per producer at that rate, mostly for the linger's removal. Runs at a load average above 100 were too noisy
to use; in one of them the new client's median was 1.8 s, and the cause was not found.

### Size

The code did not shrink. Lines, with the transport and the session:

| | 0.3.0 | Now | `HedgePolicy` |
| --- | --- | --- | --- |
| Java | 772 | 841 | 200, shared with the source's copies |
| Python | 474 | 497 | 101 |

The choice of the source fell from 184 lines to about 55 in Java, beside the policy. Credits, fencing, the state of every call instead of
one, and the interfaces for the simulation took more than that.
