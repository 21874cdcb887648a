# `replay --model` ran out of memory on correct results after a producer's restart

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by** an independent model tester (review of the file commands), as a regression of [another fix](replay-from-middle-of-file-without-ids.md).
- **Symptom.** A file of a million events with 40 features preceded the model. The producer of a second file was restarted after a job update added a feature. With both inputs and a heap of 512 MiB, `replay` ended with
  `OutOfMemoryError`, where it had passed in 7 s before that fix. A wrong prediction gave the same error instead of its offset.
- **Cause.** Whenever no event gave a result's prediction, each input without a replayed event was read into memory, up to the model's offset. Correct results also give other predictions until the search for a restart backtracks.
- **Fix.** If the next event of an input has the result's key, another input is read only up to that index, and only if that takes at most 20,000 events. That covers concurrent files without ids.
- **Tests.** `ReplayCommandTest.readsNoEarlierInputToItsEndIfTheNextEventGivesAnotherPrediction` fails without the fix. `findsTheFirstResultOfAConcurrentInputAtTheNextRowOfAnother` covers the remaining search.
- **Cost.** Correct results fail if an input resumes beyond that limit with exactly the key of another input's next event, as they did before the other fix. The limit cannot make wrong results pass.
  A wrong prediction for an event that is not the next of its input, such as the first one from the middle of a file, still reads the other inputs into memory.
