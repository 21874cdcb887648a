# A throttled producer returned to a source that stutters

- **Found by:** it was a known issue without a test. `SourceFaultTest`'s stuttering source reported a weight of 0, which hid it.
- **Symptom:** Requests wait 100 ms at both sources, and the assigned one stops for 50 ms in every 100 but keeps its weight. The producer used it in 79 of 200 rounds, against 17 without throttling.
- **Cause:** The hedge of a throttled queue spends seconds of the budget. A producer whose requests are late returns to its assigned source even without budget, to spread the load, and did so a second after the stall. It then could not leave again.
- **Fix:** Without budget, a producer does not return to a source that has stalled in the last 5 s, and later than its active one. It then used that source in 7 rounds. With stops of 70 ms, the worst latency fell from 322 to 219 ms.
- **Cost:** After one stall of its assigned source, a throttled producer without budget stays on another for up to 5 s.
- **Test:** `SourceFaultTest.aThrottledProducerLeavesASourceThatStuttersAtItsFullWeight`, and `test_slow_source.py` for Python.

Removing the return without budget gave the same 7 rounds. It was not chosen, because a throttled producer then could not follow the weights. The comparison with the active source keeps that where all sources stall.
