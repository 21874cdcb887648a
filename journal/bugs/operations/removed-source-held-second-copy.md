# A resize removed the source with the only second copy of results

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** With one sink destroyed and no new input, the removal ended at once. The next disk failure lost 90,000 results.
- **Cause:** The log keeps the synced offset of a sink that is down, and the removal counted it.
- **Fix:** A member proposes the removal of a source only while the current reports of other nodes show two copies of the retained results.
- **Test:** `ResizeScenarioTest.keepsASourceThatHasCopiedTheResultsOfADestroyedSink`.
- **Cost:** Such a removal waits for another copy, or for the subscribers.
