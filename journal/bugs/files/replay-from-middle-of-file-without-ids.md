# `replay --model` failed correct results from the middle of a file without ids

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by** an independent model tester (review of the file commands), as a lead.
- **Symptom.** Three files of 30,000 rows were sent, and the model was from row 20,000 of the second. `replay` reported a mismatch at the first result, with the inputs in the order in which they were sent.
- **Cause.** The inputs are read in rotation until one has the result's key. Every file without ids has that key, so the event came from the file that reached it first.
- **Fix.** If no event that has been read gives the prediction, each input without a replayed event is read up to that key. Its first replayed event has at most the model's offset as its index, which bounds the search.
- **Test.** `ReplayCommandTest.findsTheInputOfTheFirstResultAmongFilesWithoutIds`.
- **Cost.** With `--model`, each prediction is computed twice while such an input has unread events. Before it reports a real mismatch, `replay` can hold those events in memory. [A later fix](replay-reads-earlier-inputs-into-memory.md) limits that.
- **Open.** If a file from before the model gives the same first prediction at the same row, it counts as replayed from there on, and its later events need results. The replay then fails, unless the results include
  those of that file or it is omitted. `findsTheInputOfTheFirstResultIfAnEarlierFileHasAnEqualRow` is an expected failure. No fix was attempted.
