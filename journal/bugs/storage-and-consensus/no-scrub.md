# Damage of a copy stayed unnoticed until a read

- **Found by:** a model's reading of the journal.
- **Symptom:** After a flipped bit on one disk, the loss of the other disk lost the record, however much later.
- **Cause:** Only reads and starts verified checksums. A segment with both header copies damaged lost all its records at the next start.
- **Fix:** `Scrubber` reads all retained records in passes, and a failure starts the usual repair. A source searches its copy of the results for new gaps every second. Recovery takes the generation from the first record if no header is intact.
- **Test:** `RepairProgressTest.scrub*`, `SegmentedLogTest.recoversTheRecordsOfASegmentWhoseHeadersAreBothDamaged`.
- **Cost:** Up to 16 MiB/s and 256 reads/s for each store while a backlog is retained.
