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

The slow accept also protects the open connections from the reconnections. So a fix probably has to keep a subscriber from replacing a connection whose sink is merely slow.
