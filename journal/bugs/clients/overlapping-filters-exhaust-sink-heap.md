# Overlapping filters put both sinks into a crash loop

- **Found by:** an independent model tester.
- **Symptom:** With 4,000 filtered subscriptions and a micro-batch of 25,000 streams, both sinks ran out of heap, and again after each restart.
- **Cause:** The scan kept the matching queries of every stream, 16 KB each, before any limit applied.
- **Fix:** It looks a stream up at its first row, and keeps at most 1 MiB of those results.
- **Test:** `FilterScanTest.scansManyStreamsThatEachMatchThousandsOfQueries`.
