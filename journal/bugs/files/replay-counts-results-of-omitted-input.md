# `replay --model` exited 0 with missing results if an omitted input had the same ids

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by** an independent model tester (review of the file commands); [an earlier fix](replay-earlier-result-counts-twice.md) left it.
- **Symptom.** Two files without ids were sent, and the model was from the middle of the second. With only that `--input`, `replay` passed the results without their last ten.
- **Cause.** An input may merge several producers, so an earlier result accounted for an event below the input's first replayed one. The omitted file's results had those keys.
- **Failed attempt.** Ignoring the earlier results once a replayed one had the same key failed complete results of one input that repeats a key.
- **Fix.** Such an event counts as scored only if no earlier result with a replayed key is left after every input event has taken its own. One that is left belongs to an omitted input with the same ids.
- **Tests.** `ReplayCommandTest.countsNoResultOfAnEarlierInputWithTheSameIds` and `acceptsAModelFromTheMiddleOfAnInputWhoseIdsAnOmittedOneHas`.
- **Cost.** One lookup in the temporary file for each replayed result. An input that merges producers or repeats keys needs the other inputs with its ids too.
- **No fix is possible for the rest.** Take the events 1 and 2, a model at offset 2, and results for 1, 2 and 2. Either offsets 0 and 1 were an omitted file and event 1 was lost, or offset 0 was event 1 and offset 1 another producer's.
  `replay` gets the same files in both cases. The same holds for an input without any replayed event, and for an omitted input that has only the keys of the lost events.
  `requiresAResultForTheFirstEventAfterAnOmittedInputWithTheSameIds` is an expected failure.
