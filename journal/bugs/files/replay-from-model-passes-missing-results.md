# `replay --model` exited 0 with missing results

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** It passed a result file that lacked its last 1,999 results, or an unlabelled event in the middle.
- **Cause.** An input may start before the model, so `--model` skipped the search for events without a result.
- **Fix.** Each event needs a result, before or after the model. If the earlier results are incomplete or over 500,000, that holds from an input's first replayed event on.
- **Test.** `ReplayCommandTest.requiresAResultForEachEventAfterTheModel`.
- **Cost.** The inputs are read to their end, and the keys of 500,000 earlier results stay in memory. An audit of results that end early needs `--partial`.
  So does an input that merges several producers, if the results of its interleaved earlier events are absent.
- **Later.** [Another fix](replay-earlier-result-counts-twice.md) counts the earlier results, and removes their limit.
