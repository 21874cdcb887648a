# An export ran out of memory at each start after a change of a leader

- **Found by:** an independent model tester (review of the Kafka connectors).
- **Symptom:** An export with a heap of 128 MiB wrote 120,000 results/s and was stopped. After a restart of the broker, each start failed with `OutOfMemoryError`.
- **Cause:** The check of [bug-aborted-committed-results.md](aborted-committed-results.md) kept every record of the last seconds, and then removed the committed ones. A result that Kafka deleted between its two scans would also have been written again.
- **Fix:** It reads the committed results first, keeps only their offsets, and then keeps only the records that are not among them.
- **Test:** `ExportSafetyCases.checksMoreCommittedResultsThanFitIntoItsHeap`.
- **Cost:** None. Results that must be written again are still all in memory.
