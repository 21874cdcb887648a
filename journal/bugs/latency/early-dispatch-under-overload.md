# Dispatch before the commit escaped the credit

- **Found by:** `ScaledOverloadTest`, in other seeds than its own.
- **Symptom:** With saturated links of 4 sources, an overload delivered less than the load that had preceded it (P9), and a quiet producer waited 2 s (P7).
- **Cause:** The credit limits committed events without results. An early dispatch queues on the source's link before the commit, so the order stayed short, and the credit never throttled anyone.
  The copies waited behind the pieces, and the producers hedged. Their duplicates changed the micro-batches of half of the runs, which were then dispatched again.
- **Fix:** A run that leaves requests waiting for credit is dispatched after its commit (`RunCommitter`). Its results wait behind a full window anyway.
- **Cost:** While producers are throttled, a slow source delays the order as it did in 0.4.0.
- **Replaced:** The credit now [counts that queue](../../flow-control.md), and throttled runs are dispatched early too.
- **Test:** `ScaledOverloadTest.anOverloadDoesNotLowerTheOutput`.

Seeds 1 to 4 of the simulation, with 120 producers on links that carry about 17,000 events/s:

| Variant | Results/s | The quiet producer's worst latency, ms |
| --- | --- | --- |
| Early dispatch | 8,500 to 10,600 | 1,615 to 2,312 |
| No early dispatch | 15,200 to 16,100 | 193 to 452 |
| Not while a run has been unsynced for 100 ms | 10,100 to 11,500 | 1,394 to 2,330 |
| The same for 40 ms | 14,700 to 15,600 | 410 to 934 |
| Not within 100 ms of a wait for credit | 14,400 to 16,000 | 223 to 664 |
| Not for a run that leaves any request waiting | 15,000 to 16,100 | 199 to 277 |
| The same, unless only slow syncs are the cause (chosen) | 14,600 to 16,200 | Not recorded |

A limit on the unsynced time would also end the early dispatch for a source that lacks CPU time, which needs it most.
