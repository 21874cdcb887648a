# The import exited if a new leader failed during the check of its epoch

- **Found by:** an independent model tester (review of the Kafka fixes), by reading.
- **Symptom:** A partition's new leader was killed just after it had served its first record. The import waited for a minute and exited, although another replica had taken over.
- **Cause:** The consumer of [that check](import-misses-replaced-records.md) had only the leader as its bootstrap server. The export and the join use the same code.
- **Fix:** It starts from the addresses of all live brokers, as every other client does.
- **Test:** `LostMarkerCases.continuesAnImportWhoseNewLeaderFailsDuringTheEpochCheck`.
- **Cost:** None.
