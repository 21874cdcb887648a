# The join repeated events or stalled after Kafka lost a transaction marker

- **Found by:** a review of [bug-lost-transaction-marker.md](lost-transaction-marker.md).
- **Symptom:** After a partition had no leader, aborted events became visible, or its readers waited indefinitely.
- **Cause:** Kafka 4.4 omits that partition's marker (KAFKA-20734). The id's next marker, if there is one, decides the records.
- **Fix:** Kafka Streams gets a producer that begins no transaction until the previous one has all its markers. So only an id's last transaction can hang, and its coordinator has the outcome. The producer repeats that outcome with a tombstone.
  The owner of the first partition does so for the ids of dead processes. Kafka's offsets topic has [its own check](join-lost-offsets-marker.md).
- **Still open:** A kill during the repair of a commit aborts it: the repair must initialize the id, which erases the outcome, and Kafka has no request that only writes a commit marker.
  A commit that is still in flight when its id is initialized, and whose marker is lost, counts as aborted.
- **Test:** `LostMarkerCases.joinsAnEventOnceAlthoughAnAbortMarkerIsLost`, `keepsALabelledEventWhoseCommitMarkerIsLost` and `keepsACommitOfTheJoinsProducerIfItsNextTransactionIsAborted`. Expected failures: `keepsALabelledEventAfterAnInterruptedRepair` and `keepsACommitThatIsInFlightWhileTheJoinsProducerStarts`.
- **Cost:** Each commit waits for its markers and for at least two more requests. The effect on the rate was not measured. A repaired commit leaves a tombstone.
