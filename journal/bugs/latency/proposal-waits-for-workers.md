# A synced run waited for its early dispatch without a timeout

- **Found by:** an independent model tester, by reading. The simulation repeats it. No way is known to stop only the workers of a real process.
- **Symptom:** With stalled workers, the only running source acknowledged nothing, although both copies were synced.
- **Cause:** `RunCommitter` proposed a run only after a worker had sent its early dispatch. That order saves time, but nothing depends on it.
- **Fix:** The wait ends 400 ms after the syncs. The sinks then request the run from a holder, as after a lost message.
- **Test:** `StalledWorkerTest`.
- **Cost:** A run whose dispatch is that late may be dispatched twice.
- **Limit:** A run with many small requests needs a worker to pack it before its syncs, so it still waits for one.
