# One stale address stopped a client

- **Found by:** an independent model tester (resizing).
- **Symptom:** A subscriber with a stale address never learned the second sink. A producer failed at once if a sink had taken over a source's address.
- **Cause:** The stale address was taken for a proxy. One `Method not found` ended a call.
- **Fix:** If any configured sink is listed, the other listed ones are added. An unknown method is final only once every node has reported it.
- **Test:** A trace in `subscriber-traces.txt`, `ClusterIdTest`, `test_subscriptions.py`.
- **Cost:** None.
