# Subscribers skipped new results after a restore

- **Found by:** an independent model tester (recovery).
- **Symptom:** A subscriber at offset 200 continued there after a restore to offset 100, and released 100 new results unread.
- **Cause:** A restore uses offsets again, and nothing else identified a result.
- **Fix:** Each response has the lineage's token for its `next_offset`. Clients return the pair with each call and commit, and programs store it with their offset. When the token changes, the readers restart, because a call that was opened earlier was verified against an earlier token.
- **Rejected:** Verifying an offset without a token. It is the same request as a deliberate seek, and a restore is the same event as a restart to the cluster, so a refusal would also stop correct programs. A later rule [refuses only the offsets that a restore can affect](../../offsets-without-a-history-token.md).
- **Test:** `test_restore.py`, `StaleCallTest`, and a trace in `subscriber-traces.txt`.
- **Cost:** Three new protocol fields. Subscribers reopen their calls once or twice after a controller starts.

## Why an offset without a token cannot be verified

Take two runs that stop the cluster at offset 100 and copy its directories.

| Run | Then | The subscriber that opens at 200 without a token |
| --- | --- | --- |
| A | The cluster scores 100 events, a subscriber stores offset 200, and the copy is restored. 300 new events follow | Must be refused |
| B | The cluster starts. The same 300 events follow. A subscriber reads 100 of them, stores offset 200 and crashes before its commit, and the sinks restart | Must be served: it follows the released recipe for exactly-once output |

With the same restart in A, every node has the same files in both runs, and receives the same request. A restore has removed all that A's discarded events left in the cluster, so no node can answer differently.
Only the client has the difference, and the token is how it sends it.

| Option | Why it fails |
| --- | --- |
| Refuse every offset beyond the position without a token, or only after a start of the controllers | It refuses B, which is every released program after an ordinary restart |
| Commit the highest delivered offset before each response | It separates B from A, for one commit of latency per result. A documented seek to 200 still equals A |
| Recognize restored files by their inodes or times | A volume snapshot keeps both, and a moved directory changes them |
| Have the operator mark a restore | This bug already requires an operator who omits a step of the restore |

[The rule that was chosen](../../offsets-without-a-history-token.md) refuses both runs, and accepts the ordinary restarts.
