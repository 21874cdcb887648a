# A source that reached no sink ignored the limit of the result index

- **Found by:** an independent model tester (review of the data path).
- **Symptom:** With one source cut off from both sinks, scoring continued through the other holder, and the unconsumed micro-batches passed 1.7 times their limit.
- **Cause:** The source took the count and the heaps from the sinks' `CopyReport`s. With both sinks down, every source likewise counted 0.
- **Fix:** Both are in the metadata: a `ResultSpan` counts its micro-batches, and a session records its node's heap for the index.
- **Test:** `NodeBoundsTest.aSourceThatReachesNoSinkKeepsTheLimitOfTheirIndex`, `MetadataLimitsTest.countsTheRetainedMicroBatchesOfASnapshotWithoutTheirCount`.
- **Cost:** Three fields in format version 4. Micro-batches without results count too. Those that an earlier release retained count as the most that their charge allows, about twice their number for 500 events with 8-byte stream names, until they are consumed.
