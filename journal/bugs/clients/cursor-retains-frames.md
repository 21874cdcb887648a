# Stored cursors retained whole network frames

- **Found by** an independent model tester (consensus).
- **Symptom:** with about 2,000 idle producer ids, whose last cursors had arrived in large frames, two controllers ran out of heap.
- **Cause:** proposals were parsed with aliasing, so each cursor, saved model or job in the state was a view of its frame.
- **Fix:** `MetadataState.applyProposal` parses with copies.
- **Test:** `ProducerRegistryTest.storesACursorWithoutAReferenceToItsNetworkFrame`.
- **Rerun:** commit b1ccc64b lost two controllers at 2,410 ids, with 480 to 500 MB live on each other node. With the fix, 3,000 ids leave 28 to 54 MB.
- **Cost:** one copy of each bytes field of a proposal.
