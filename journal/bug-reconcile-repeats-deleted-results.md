# A reconciliation repeats results that Kafka has deleted

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** 1,000 results were exported after a backup, and Kafka deleted 496 of them. After the restore, `--reconcile` wrote those 496 again, without a warning.
- **Cause:** Only the topic's records show which events had a result. A restored cluster scores them at other offsets, so the position does not.
- **Fix:** None, and none was tried. Skipping by offset would lose the results of other events, and a refusal would leave the export no way to continue. Results that the backup itself has could be skipped, if the export knew the offset at which the histories diverge.
- **Test:** Expected failure: `ExportSafetyCases.writesNoSecondResultAfterKafkaHasDeletedTheFirst`.
- **Cost:** None.
