# Settings in `--kafka-config` made the join lose events

- **Found by:** an independent model tester of the clients and connectors.
- **Symptom:** With `auto.offset.reset=latest`, a kill during the first start lost up to 4,996 of 5,000 events. With `partitioner.ignore.keys=true`, the records of an id reach different partitions of the state.
- **Cause:** Kafka Streams applied the user's settings to the repartition topic.
- **Fix:** `JoinSettings` removes these and related settings under every prefix, including the exception handlers, which could skip records.
- **Test:** `JoinSettingsTest`.
- **Cost:** State that was written with a custom partitioner is not found again.
