# `replay --model` still exited 0 with missing results

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** Two files without ids were sent, one before the model and one after it. `replay` passed the results without their last ten.
  It also passed absent results above an input's first replayed event, if the earlier results were incomplete or over 500,000.
- **Cause.** [The earlier results](replay-from-model-passes-missing-results.md) were a bounded set of keys, so one result accounted for every event with its stream, id and label.
- **Fix.** Each earlier result accounts for one event, and their counts are in a temporary file without a bound. Each offset before the model that the results lack accounts for one event above an input's first replayed one.
- **Tests.** `ReplayCommandTest.countsAnEarlierResultForOnlyOneEventWithItsKey`, `comparesTheEventsWithAnyNumberOfEarlierResults` and `requiresAResultForTheFirstEventAfterTheModel`.
- **Cost.** 24 bytes in the temporary directory for each earlier result, unless `--partial` is given.
- **No fix is possible without the earlier results.** Take a model at offset 1, the events 2, 3 and 4, and results for 3 and 4 from offset 1 on. Either offset 0 was event 2 and all is correct, or it was another producer's event and event 2 was lost.
  `replay` gets the same files in both cases, and the first is the documented use. Results from offset 0 decide it. `requiresAResultForTheFirstEventAfterTheEventsOfAnotherInput` is an expected failure.
- **Later.** The two files still passed if only the second was an `--input`. [Another fix](replay-counts-results-of-omitted-input.md) covers that.
