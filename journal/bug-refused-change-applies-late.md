# A delayed attempt could apply a model change that was reported as refused

- **Found by** reading the journal.
- **Symptom:** after 1,024 further refusals, a delayed attempt of a refused import, rollback or freeze was ordered.
- **Cause:** the refused token was evicted without a trace.
- **Fix:** a refusal is kept with its position, and its eviction raises the least `min_batch` of a change. A refusal at the current position is evicted only beyond 65,536.
- **Test:** `DelayedCommandTest.refusedChangeIsNotOrderedAfterTheEvictionOfItsToken`.
- **Cost:** up to 1.3 MB of metadata. After 65,536 refusals without a micro-batch, changes fail until the next one.
- **Open:** a call without `min_batch`, and an `OpenProducer` or a creation without `min_creation_count`, carry nothing that dates them. With bounded metadata, a repeat after
  its token's eviction equals a new call. Refusing such calls would break documented programs. `DelayedCommandTest` has expected failures for the first two.
