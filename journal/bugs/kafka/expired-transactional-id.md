# An expired transactional id stopped the import and the export

- **Found by:** an independent model tester (review of the Kafka connectors).
- **Symptom:** An import exited at the first invalid record after `transactional.id.expiration.ms` (7 days) without one. An export exited at its first result after as long. A restart continued correctly.
- **Cause:** The brokers forget an idle transactional id, and refuse its producer with `InvalidPidMappingException`, which the connectors took for a permanent failure. The import has had such an id since [bug-dead-letter-repeats.md](dead-letter-repeats.md).
- **Fix:** That error counts as a fencing, so the run starts again at its stored position. So does [the untyped error](join-exits-on-failed-commit.md) of a commit of offsets. The import flushes its letters before that commit: without the flush, a failed send left the commit pending, and the import exited after 60 s.
- **Second cause:** The flush alone left a race, which failed one run of the test on a saturated machine. Kafka's `Sender.failBatch` completes the send, which ends the flush, before it records the fatal error. The import now checks the outcome of each send after the flush.
- **Test:** `ExpiredTransactionalIdTest.continuesAfterItsTransactionalIdHasExpired`, and `DeadLetterWriterTest` for the flush.
- **Cost:** One more round trip per transaction of dead letters.
