# Two calls per producer, and heartbeats on demand

## Problem

Every producer kept a call to every source, and each call got a heartbeat every 20 ms. So the 2,048 calls of one source were the cluster's limit, and idle producers cost the sources whole cores.

## Design

A producer keeps calls to two working sources, in different zones if it can, and connects to another only when one fails or [loses its weight](source-weights.md). A request header asks for heartbeats on demand, so the clients of 0.4.0 get theirs as before.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| When is silence a failure? | While the latest heartbeat's `received_request_count` exceeds the answers so far | A flag on the last answer. The Python client delivers its latest heartbeat after the queued answers, so their order is lost |
| Which requests cause heartbeats? | Those that stay unanswered for a whole interval | Every unanswered one, or all for a second after it. Producers of ten requests a second would get one to five heartbeats per request |
| How do idle calls learn of changes? | 128 calls per interval, in turn | All at once, which would stall the role thread after each election |
| When does a producer call further sources? | When a call ends, misses heartbeats, or is unhealthy for 200 ms. If all are unhealthy, only with a request | Always. An outage of the controllers would make every idle producer connect to every source |

The price: an idle producer no longer knows that a source is paused. Its next request waits for the hedge, 25 ms plus twice the usual latency. The stalls of an unused source, which the producers measured before, now lower that source's weight.
All 132 cases of `FaultMatrixTest` still keep every result within 200 ms.

## Figures

Two sources of a new cluster on a shared machine, one run. The calls came from one process, and sent no request.

| Calls to each source | Connections to each | Cores of both sources | Heartbeats per second |
| --- | --- | --- | --- |
| None | 0 | 0.36 | 0 |
| 10,000, on demand | 2,500 | 0.52 | 0 |
| 1,000, as from 0.4.0 | 100 | 0.87 | 90,000 |

So 10,000 idle producers add 0.16 cores, which includes the connections' pings. With periodic heartbeats they would add about 5.

[Small requests](small-requests.md) continues with the cost of their requests, and with heartbeats under load.
