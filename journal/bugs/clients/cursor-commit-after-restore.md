# A cursor or an invalid request was confirmed after a restore

- **Found by** a review of [the reused epochs](../storage-and-consensus/restore-reuses-producer-epoch.md).
- **Symptoms**
  - A Java producer ran from before a backup until after its restore, which discarded some of its events. `commitCursor` returned normally, and committed nothing.
  - A producer whose opening was discarded sent a request that the source found invalid. It then fenced the new instance that had its epoch,
    and took that one's sequence for its own, so unsaved events counted as committed. Java and Python both did.
- **Cause:** `is_opened` compared only the owner token, although the update was ignored at another sequence. The call that fences an epoch named only its number.
- **Fix:** an update above the committed sequence is answered without `is_opened`, so earlier Java clients fail too. The current one stops with an unknown outcome.
  The fencing call has `expected_owner_token`.
- **Other calls with an epoch:** Python has no cursor update without events. An opening is confirmed by its own token. `DeleteProducer` reports the state of the id after the call.
- **Tests:** `ProducerRestoreTest`, `ReusedEpochTest.onlyTheOwnerFencesItsEpoch` and `test_an_invalid_request_does_not_adopt_the_sequence_of_a_reused_epoch`.
- **Cost:** one new field. Clients of earlier releases do not send it.
