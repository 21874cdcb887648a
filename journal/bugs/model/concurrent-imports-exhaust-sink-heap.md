# Concurrent imports of a hashed model exhausted a sink's heap

- **Found by:** an independent model tester, and a run with several limits at once.
- **Symptom:** With `hash_bits: 22` and heaps of 768 MiB, three imports at once ended a sink with `OutOfMemoryError`. So did imports and exports beside a backlog, with 21 bits and 384 MiB. 16 exports over 200 Mbit/s exhausted the direct memory of both sinks.
- **Cause:** Every import was parsed and converted at once, and the conversion boxed each weight. Nothing bounded the exports that clients had not read.
- **Fix:** An import is charged to the [memory account](../../memory-account.md) while it arrives, and an export from its start until it is read. One without room gets `RESOURCE_EXHAUSTED`, which the clients retry. The conversion copies the values directly, and the largest training buffers are half as large.
- **Tests:** `TransferLimiterTest`, `MemoryAccountTest`.
- **Cost:** on a heap that barely admits its job, an import waits until the backlog is consumed.
