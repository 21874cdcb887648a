# Small unconsumed micro-batches exhausted the sinks' heap

- **Found by:** an independent model tester (data path).
- **Symptom:** At 1.2 million retained micro-batches and 5 of 8 GiB of backlog, both sinks with 384 MiB exited, and again at each start.
- **Cause:** Each retained micro-batch has an index entry of over 200 bytes, and only the bound in bytes limited their number.
- **Fix:** Every source and sink reports its count and what a quarter of its heap can index. `ResultIndexLimit` turns the smallest capacity into a lower backlog bound, with the same reserve for quiet producers. A constant in the metadata was rejected: one that fits 384 MiB would cap a 3 GiB heap at a tenth of its capacity.
- **Test:** `NodeBoundsTest.refusesEventsBeforeTheSmallestHeapCannotIndexTheirResults`.
- **Cost:** Small micro-batches are refused earlier than before. A sink whose heap was lowered, or that an earlier release filled beyond it, still needs a larger heap to start. A source that reaches no sink does not learn their counts.
