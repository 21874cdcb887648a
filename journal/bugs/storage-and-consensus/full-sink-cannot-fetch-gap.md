# A sink with a full disk could not fetch the next results

- **Found by:** an independent model tester (core).
- **Symptom:** With its partner down, the sink served nothing and reported healthy, although a source had every result.
- **Cause:** Later results filled its memory, the repair waited for free memory, and only the missing results could free any.
- **Fix:** The repair may also fetch while the unsynced results before the gap fill less than half of that memory.
- **Test:** `NodeBoundsTest.aSinkWithAFullDiskServesTheResultsBeforeThoseInItsMemory`.
- **Cost:** Up to 5% more of the heap in that state.
