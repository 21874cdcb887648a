# An old model retained every later table version

- **Found by:** an independent model tester.
- **Symptom:** With labels that arrived faster than four challengers trained, a sink exited with `OutOfMemoryError` some seconds after a job update.
- **Cause:** A version of a table refers to all later ones, which grew by 40 MB/s at 200,000 labels per second. Three objects held a version for seconds:
  1. The start of the next comparison waited behind the queued rows of the previous one.
  2. A sink skipped to the other sink's checkpoint in the middle of a dispatch. `ModelSender` tested only the first task for a discard, and so kept the attempt, with the models of its finished tasks, for the 5 s of `PIECE_TIMEOUT_NANOS`. This path involves neither challengers nor a job update. A heap dump showed it, with 488 versions behind an attempt of 2 finished and 11 discarded tasks.
  3. `TableLoader` held the base of the requested changes throughout a fetch, which a silent supplier extends to 3.2 s, while the update chain continued. This one was found by reading.
- **Fix:** A comparison starts only when no rows are pending, and each step is dropped once it has run. An attempt is dropped when its last task is discarded. A fetch keeps only the id of its base, and takes the base from the cache when the changes have arrived.
- **Test:** `ChallengerTest.restartsOnlyWhenItsThreadHasFinishedTheEarlierRows`, `ModelSenderTest`, `TableLoaderTest`.
- **Cost:** A load fails if the cache has evicted its base meanwhile, and is repeated if the sink still needs it.
- **Wrong guesses:** The first cause was taken for the only one, because the tester's controls without updates and without challengers had passed. After its fix the sink still exited in 3 of 3 runs, and dropping each step once it had run did not end that. Class histograms showed only the count of versions; the path to the GC root named the holder.
