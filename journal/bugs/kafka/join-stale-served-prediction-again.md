# The join again gave an event an earlier event's prediction

- **Found by:** an independent model tester.
- **Symptom:** The export was down for over two windows, in which an id was reused. The second event was written with the first one's 0.032 instead of 0.931.
- **Cause:** The [rewrite for unique ids](../../kafka-join-unique-ids.md) deleted [the earlier fix](join-stale-served-prediction.md) with its tests. It forgot an id whose result was still due.
- **Fix:** A slot counts its id's events minus its results, repeats and rejected events included. While that count is positive, a slot without a window remains, and later events of the id are written without `served_prediction`.
- **Test:** `JoinBacklogTest.givesALateResultToNoLaterEvent` and `givesTheLateResultOfARepeatedEventToNoLaterEvent`. `RandomArrivalTest` now sends the missing results before it expects empty stores.
- **Cost:** 5 bytes per slot, and about 70 bytes with the id and the stream for ever per event that is never scored.
- **Rejected:** Ending the count after a later event was scored, as the earlier fix did. The shards of an export can differ by any time.
