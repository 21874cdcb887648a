# Imports during an outage of scoring exhausted the sinks' heap

- **Found by:** two independent model testers.
- **Symptom:** With `hash_bits: 22` and paused processors, both sinks exited with `OutOfMemoryError` after 8 to 15 imports.
- **Cause:** The update chain runs ahead of scoring as far as the window reaches, and an import or rollback counted nothing for its table.
- **Fix:** It counts the table and the two arrays of the following versions, so a window ends at a large one.
- **Test:** `BatchMemoryTest`.
- **Cost:** the micro-batches after an import of a large table are dispatched only when the earlier ones are scored.
