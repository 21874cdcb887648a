# A new subscriber of saturated sinks got nothing beside 4,083 filtered ones

- **Found by:** an independent model tester, once, for 45 s.
- **Symptom:** With both sinks on one core and 100,000 events/s, an unfiltered subscriber did not open within 30 s, while the filtered ones read a million results. On four shared cores, its first result took 19 s.
- **Cause:** An iteration of the sink's I/O thread takes seconds, so filtered subscribers time out and reconnect. The listener accepts one connection per iteration: Netty's epoll transport takes the accepted descriptor for a byte count, and concludes that nothing more is waiting. The queue of 4,096 fills, and a connection attempt times out after 1 s. This is not specific to a subscriber without a filter.
- **Not fixed.** `ConnectionLimiterTest` shows the accept rate as an expected failure.

Each row is one run of 36 s, and other work shared the cores during the last:

| Variant | Unfiltered results | Filtered results |
| --- | --- | --- |
| Unchanged | 0 | 1,090,000 |
| Unchanged, but for an accept limit that had no effect | 2,320,000, from 14 s on | 740,000 |
| The writer queues at most 64 filtered responses on an I/O thread | 490,000 | 45,000 |
| All waiting connections are accepted at once | 0 | 120,000 |

The slow accept also protects the open connections from the reconnections.

## Keeping the connections is not enough

The same load ran for 42 s, on sinks with 384 MiB of heap that had just started. An unfiltered subscriber's process started 10 s into it, and ran for 31 s. Each figure is one run.
*Active* filtered subscribers are those with a result in the last 20 s, which the earliest runs did not count. Every variant accepts all waiting connections at once, through `respectMaybeMoreData(false)` and `maxMessagesPerRead` of the listener's `RecvByteBufAllocator`.

| Variant | First unfiltered result | Unfiltered results | Filtered results | Active, of 4,083 |
| --- | --- | --- | --- | --- |
| Unchanged | None; none | 0; 0 | 946,000; 1,353,000 | 1,855 |
| A: a filtered subscriber marks a silent sink unavailable after 2 s, and replaces the call and connection only after 20 s | 27 s; 16 s | 1,500; 519,000 | 211,000; 663,000 | 4,083 |
| B: as A, but it replaces them after 2 s if the other sink has answered within 1 s throughout | 18 s; 17 s | 390,000; 432,000 | 387,000; 416,000 | 4,083 |
| C: as B, for every subscriber. A lagging filtered call also restarts only if a sink answers that promptly | 16 s; 14 s | 347,000; 170,000 | 432,000; 248,000 | 4,083 |
| D: unchanged clients. The writer waits for the I/O thread after every 256 filtered responses, and a filtered call is ready only while none of its responses waits for the writer | 7 s; 10 s | 1,526,000; 298,000 | 243,000; 150,000 | 3,584; 3,396 |
| C and D | 7 s; 6 s | 1,712,000; 1,327,000 | 305,000; 233,000 | 3,933 |
| C and D, without D's change of readiness | 7 s | 297,000 | 115,000 | 4,082 |

- A to C end the reconnections: about 8,300 connections were accepted in a run, against 16,500 and 18,500. But the unfiltered results then arrive in bursts about 3 s apart, which is probably one iteration of the I/O thread. That thread gets a tenth of the core.
- The unchanged sinks deliver more because they serve fewer subscribers: over half of the filtered ones starve too.
- D ends the starvation of the new subscriber, also with unchanged clients, but costs 70 to 90% of the filtered results. Its cost on sinks with spare capacity was not measured.
- A to C would delay the recovery of a connection after a partition until TCP retransmits, for up to 20 s: A always, and B and C if the other sink is not answering either. They also leave the Python client reconnecting. No fault was injected in these runs.

None of them was kept. What is left to try is D with a lower cost per filtered subscriber. Heartbeats and periodic scans follow the number of calls, but not the time that the sink needs to write their responses.
