# A flood delays a quiet producer at its start and after a fall in capacity (open)

- **Found by:** `FloodTest`, whose expected failures show both cases.
- **Symptom:** A quiet producer's results take up to 0.6 s in a flood's first second, and 1 to 1.6 s after the capacity falls to a fifth (P7).
- **Cause at the start:** The reply link saturates before `LatencyEstimator` has a sample. Both sinks then hedge, and the repeated replies take the capacity.
  Real processes that start cold on saturated cores also commit several seconds of work beyond the limit, probably while it is lifted as for an outage.
- **Cause after a fall:** The same hedges, and the events that were committed at the old rate. Without any hedge, the wait was still 0.6 to 0.9 s.
  A window that covers a pause of 50 ms (P5) holds 250 ms at a fifth of the rate, so no window size meets both limits.
- **Fix:** None.

## Attempts

A reply to a micro-batch that is not yet decodable is a lower bound on its round trip, and arrives sooner than the k-th. Each row has 30 seeds of a flood's first 1.5 s.

| Variant | Seeds above 200 ms |
| --- | --- |
| Unchanged | 17 |
| Hedges of all but the oldest micro-batch wait three times the recent peak latency of such replies | 6 |
| The oldest waits too, and the hedge delay follows that peak | 2, in which no such reply had arrived for 15 ms |

The last variant passes the test's 10 seeds. It was not kept, because one slow reply also delays the hedge that P5 needs after a processor's restart, and that cost was not measured on real processes.
