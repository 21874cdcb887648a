# A running import ignored an update of scales and offsets

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** The largest double overflows under scale 0.5. After an update to scale 10, a running import still wrote such a record to the dead-letter topic. After the reverse update it exited, despite `--dead-letter-topic`.
- **Cause:** The import and the join compared only `features_epoch`, which does not cover scales and offsets. The sources validate with the latest ones.
- **Fix:** Both also compare the features. The hash of the copied dead letters then follows the update too.
- **Test:** `JobTrackerTest`. The join shares the comparison, and was not run with such an update.
- **Cost:** One comparison of the features per job request. After such an update the import reopens its shards, as after one that changes names.
