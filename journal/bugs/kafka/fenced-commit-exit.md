# An export exited if it was fenced during a commit

- **Found by:** an independent model tester (review of the Kafka fixes), who investigated a failure of `SharingCases.transfersEachRecordOnceWhileProcessesPauseResumeAndDie`. That run's log was not kept, but its export had exited just when the other one fenced it.
- **Symptom:** Exit 1 with "Unhandled error in EndTxnResponse". Plain Kafka producers got that error in 4 of 4,768 fencings at random times.
- **Cause:** Kafka 4.4 can answer a commit with `UNKNOWN_SERVER_ERROR` while it is fencing the producer.
- **Fix:** That error counts as a fencing, also for an import's dead letters. The next run fences the id and reads the stored position, so either outcome of the commit is safe.
- **Test:** `TransactionalProducerTest`. A timeout of `MonitoredProcess.waitForMetric` now includes the exit status and the log.
- **Cost:** See [bug-join-exits-on-failed-commit.md](join-exits-on-failed-commit.md).
