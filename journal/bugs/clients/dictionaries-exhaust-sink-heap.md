# The stream dictionaries of shard readers exhausted a sink's heap

- **Found by:** an independent model tester.
- **Symptom:** With 1,024 readers of shards and distinct stream names, a sink of 384 MiB exited before 220,000 events were read.
- **Cause:** Each call had a dictionary of up to 2,176 KiB, which no budget counted. Calls without a filter had one too.
- **Fix:** All dictionaries share a tenth of the heap in the [memory account](../../memory-account.md). A call without room sends the names in every micro-batch.
- **Test:** `StreamDictionaryTest`.
- **Cost:** those calls send more bytes.
