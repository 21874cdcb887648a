# Subscribers skipped new results after a restore

- **Found by:** an independent model tester (recovery).
- **Symptom:** A subscriber at offset 200 continued there after a restore to offset 100, and released 100 new results unread.
- **Cause:** A restore uses offsets again, and nothing else identified a result.
- **Fix:** Each response has the lineage's token for its `next_offset`. Clients return the pair with each call and commit, and programs store it with their offset. When the token changes, the readers restart, because a call that was opened earlier was verified against an earlier token.
- **Rejected:** Verifying an offset without a token. It is the same request as a deliberate seek, and a restore is the same event as a restart to the cluster, so a refusal would also stop correct programs. That case stays open.
- **Test:** `test_restore.py`, `StaleCallTest`, and a trace in `subscriber-traces.txt`.
- **Cost:** Three new protocol fields. Subscribers reopen their calls once or twice after a controller starts.
