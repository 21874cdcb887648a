# A source that copied several sink pairs exceeded its heap for the result index

- **Found by:** an independent model tester (review of the server's fixes).
- **Symptom:** With one sink of each of three pairs down, and the other source too, a source's index had three entries per unconsumed micro-batch. The limit counted one, so each further pair could take another quarter of the heap.
- **Cause:** A failed fix. A second pair lowers the limit from 293,216 to 98,304 micro-batches at 384 MiB. That was reported as a double count, and the division of a source's heap by the number of pairs was removed.
  But each pair's store has a placeholder for every micro-batch of the other pairs, so a source does need one entry per pair and micro-batch.
- **Fix:** The division is restored.
- **Test:** `NodeBoundsTest.aSourceCanIndexTheResultsAndPlaceholdersOfEveryPair`.
- **Cost:** The lower limit with several pairs.
