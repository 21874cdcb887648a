# Stored cursors retained whole network frames

- **Found by** an independent model tester (consensus).
- **Symptom:** with about 2,000 idle producer ids, whose last cursors had arrived in large frames, two controllers ran out of heap.
- **Cause:** proposals were parsed with aliasing, so each cursor, saved model or job in the state was a view of its frame.
- **Fix:** `MetadataState.applyProposal` parses with copies.
- **Test:** `ProducerRegistryTest.storesACursorWithoutAReferenceToItsNetworkFrame`.
- **Cost:** one copy of each bytes field of a proposal.
