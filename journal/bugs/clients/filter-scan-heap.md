# Filtered subscribers exhausted a sink's heap

- **Found by:** an independent model tester of the core.
- **Symptom:** With `batch.max_events` 10,000, stream names of 200 bytes and 125 filtered subscribers, a sink with 512 MiB ran out of heap at the second micro-batch.
- **Cause:** `FilterScan` applied its limits only after a whole micro-batch, so one scan built up to 2 MiB per subscriber.
- **Fix:** A scan ends with the row that reaches a limit, and the next one starts there.
- **Test:** `ResponseSizeTest.boundsTheMatchesOfAllSubscribersTogether`.
- **Cost:** A micro-batch within which a scan ends is unpacked again for the next one. Not measured.
