# A partitioner setting broke the export's order

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** With `partitioner.ignore.keys=true` in `--kafka-config`, 30 of 50 streams were written to several partitions.
- **Cause:** The export's producer kept the user's partitioner settings.
- **Fix:** It overrides `partitioner.ignore.keys` and `partitioner.class`, like the other settings that its guarantees need.
- **Test:** `ExportCases.writesAStreamToOnePartitionDespiteAPartitionerSetting`.
- **Cost:** An export cannot use another partitioner.
