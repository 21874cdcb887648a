# A subscriber failed after a sink moved to the former host of another pair's sink

- **Found by:** an independent model tester (sinks and subscribers).
- **Symptom:** `cluster replace-host` moved a sink of pair 0 away, and a sink of pair 1 to its former host. At a later failure of one sink, a running Python subscriber raised `KeyError`, or a Java subscriber stalled.
- **Cause:** The merge of [lists of one version](../clients/subscriber-ignores-moved-sink.md) put the address into both pairs. Their readers shared an endpoint and cancelled each other's call.
- **Fix:** Each address belongs to one pair, and only the list of the sink at that address changes which.
- **Rejected:** Letting the latest list decide. Stale and current sinks would restart the readers in turn.
- **Test:** The trace `a reused address changes its pair only at the response of its own sink` in `clients/subscriber-traces.txt`.
- **Cost:** One more restart of the readers when the moved sink first responds.
