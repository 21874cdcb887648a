# A producer waited until its timeout after a restore

- **Found by** an independent model tester (restores).
- **Symptom:** a producer ran from before a backup until after its restore, which discarded some of its events. Every later request was refused as a gap.
- **Cause:** such a request equalled one that had overtaken its predecessor.
- **Fix:** an attempt has `is_first_unacknowledged` if every earlier event was acknowledged. A gap before it can only come from a restore, so it is fenced,
  and the producer fails with both sequences. A producer that has lost no event continues.
- **Rejected:** the known committed sequence in each request. It would change with every attempt, and a value from the request's creation can precede the backup.
- **Tests:** `ProducerRestoreTest`, `test_a_producer_above_the_restored_sequence_fails` and `ReusedEpochTest.aGapFencesOnlyARequestWhosePredecessorsWereAcknowledged`.
- **Cost:** 2 bytes in such a request and in its range in the log. Clients of earlier releases still wait.
