# Dead letters repeated after an update of the optimizer

- **Found by:** an independent model tester (Kafka import and export).
- **Symptom:** The learning rate was updated under a running import, before a backup. After the restore, every dead letter since the backup was copied again.
- **Cause:** The hash of the copied offsets included `job_epoch`. A running import keeps its job if the features are the same, so the next process had another hash.
- **Fix:** The hash omits `job_epoch`. It still has the offsets and scales, which decide whether a value is valid, so an update of those can still repeat letters.
- **Test:** `RecordFormatTest.hashesTheFeaturesButNotTheJobEpoch`.
- **Cost:** None.
