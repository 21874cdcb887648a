# A subscriber waits after a restore while the backup's sink pair is leaving (open)

- **Found by:** an independent model tester (clients).
- **Symptom:** After a backup, `cluster resize` added a sink pair and began to remove the first, which stayed `leaving` because an idle subscription had not consumed it.
  Java and Python subscribers that had read it to its end ran through the restore, and then received nothing during a poll of 15 s. No result was skipped.
- **Cause:** A pair that is read to its end offset has no reader, but stays in the list of pairs. `ResultReceiver.addSinks` and Python's `add_sinks` ask the given addresses only if one of them is not in that list.
  So the subscriber calls only the discarded pair. [The fix for removed nodes](bug-clients-miss-restored-nodes.md) covers a pair that has left the list.
- **Attempt:** Comparing the addresses with those that have a reader makes the Python test pass, with all traces. It was not run in Java or on a cluster, and is not merged: it would also
  discard the list of pairs in an ordinary outage during a resize, which no test covers.
- **Workaround:** Stop the clients for a restore, as docs/operations.md says, or open the subscriber again.
- **Tests:** `SubscriberTracesTest.returnsToALeavingPairAfterARestore` and `test_the_receiver_returns_to_a_leaving_pair_after_a_restore` in `test_subscriber_traces.py` are expected failures.
