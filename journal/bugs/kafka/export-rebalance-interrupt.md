# A rebalance lost a count and logged an error

- **Found by:** a review of this journal.
- **Symptom:** Two exports' `records_total` lacked 3,517 results, and each rebalance logged an `InterruptedException`.
- **Cause:** A rebalance interrupts the run. Kafka completed the interrupted commit, which nobody counted, and `KafkaProducer.close` ran with the interrupt status set.
- **Fix:** An interrupted commit is repeated, which Kafka's documentation allows, and the producer closes on another thread. The test also reads the topic, which has every result once. The unchecked runs of journal/kafka-cpu.md were not repeated, since they need separate machines; no figure of docs/kafka.md claims their check.
- **Test:** `ExportSharingCases.countsEachResultAndLogsNoInterruptWhileExportsJoin`.
- **Cost:** A rebalance waits for the running commit.
