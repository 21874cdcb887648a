# Clients waited for nodes that a restore had discarded

- **Found by:** an independent model tester (clients), for subscribers. The other clients were found by repeating its case.
- **Symptom:** Every source and sink was replaced after a backup, which was then restored. Running producers, subscribers and admin clients of both languages waited, and so did a Java client that was opened later with the same `ClientConfig`. Nothing was skipped.
- **Cause:** A client dropped the address of a removed node for good.
- **Fix:** While no current node is reachable, a client also dials the configured and the former ones. It needs a `cluster_id` for that, because another cluster may have taken an address. After such an outage, a subscriber takes the lower version of the list from a healthy sink of another pair.
- **Failed attempt:** The dialing alone. A Python subscriber still waited: it ignores a list of a lower version, and refuses a sink of another pair.
- **Tests:** `RestoredNodesTest`, `test_restore_after_resize.py`, and the trace "after an outage of every sink" in `clients/subscriber-traces.txt`.
- **Cost:** Connection attempts to former nodes during an outage. A subscriber of one pair retries the discarded addresses until it is opened again. A client cannot find a node that it never knew.
