# The join exited after a failed commit

- **Found by:** an independent model tester (review of the Kafka fixes), by reading.
- **Symptom:** The join exited 1 in 6 of 15 fencings during a commit, and in one of three pauses of a broker. Nothing was lost or repeated.
- **Cause:** Kafka then answers `INVALID_TXN_STATE` or `UNKNOWN_SERVER_ERROR`, and Kafka Streams resumes only after other errors. Kafka's `TransactionManager` turns each error code that it does not expect into a plain `KafkaException`,
  so the fixes for [the export](fenced-commit-exit.md) and for [an expired id](join-expired-transactional-id.md) each compared one message.
- **Fix:** `TransactionalProducer` reports every untyped failure, and those of a transaction's state, as a fencing. Each connector then closes its producer and resumes at the committed position. No message is compared.
  The three connectors continued through 245 such fencings, and through 76 commits whose response a proxy replaced by an error, with each record once.
- **Rejected:** Resuming after every failure. A missing permission, an oversized record and unreachable brokers must end the process.
- **Test:** `FailedTransactionCases`, and `TransactionalProducerTest`, which replaces the test of the message.
- **Cost:** A permanent failure without a type ends the process only after ten restarts of its producer.
