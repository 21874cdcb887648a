# The dashboard blamed healthy nodes for a pause, and hid failures after one

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After source-0 was paused for 2 s, the page said that source-1 took 2.2 s to sync. A restarted sink was called slow for 10 s, and reported no failed node meanwhile; one rerun did not show this.
- **Cause:** A source's own stall was part of every time that it measured. A sink's longest stall of the last 10 s decided whether it judged others, and its first pings measured the time to connect.
- **Fix:** A source reports its stalls, and omits the sync times that they explain. A sink judges others again 2.5 s after a stall, and sends no ping while it starts.
- **Test:** `DashboardDelaysTest`, `StageTimesTest`.
- **Cost:** `/status` has the new field `delays.is_recovering` and the stage `pause`.
