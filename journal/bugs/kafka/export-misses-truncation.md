# The export did not report results that Kafka had truncated

- **Found by:** an independent model tester (Kafka).
- **Symptom:** An unclean leader election removed 20 exported results, and the export continued without a message.
- **Cause:** It never looked at the topic again after a commit.
- **Fix:** `TruncationMonitor` samples the end offsets and leader epochs every second, and validates them against each later leader, as the import does. The position stores the last valid sample, so the export refuses until `--reconcile`.
- **No fix exists** for the loss itself: Kafka had acknowledged the results, an election can discard records of any age, and the cluster's backlog is bounded. A truncation of only the last second's records is not reported.
- **Test:** `ExportSafetyCases.reportsResultsThatKafkaTruncated`.
- **Cost:** Two requests per second and process, and two at each start or rebalance. A header of about 6 bytes per partition in each position, and one more transaction when the results pause.
