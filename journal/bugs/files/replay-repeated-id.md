# `replay` failed correct results if two files had one id

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by:** an independent model tester (files).
- **Symptom:** A shipment that was scored on two days gave "mismatch", which blames the cluster.
- **Cause:** All inputs shared one queue per key, filled one block of each in rotation.
- **Fix:** Each input has its own queues. Among several candidates, the one that gives the prediction is taken, then the next event of an input. Two labelled events with equal keys and predictions but other features are still told apart only by the order of the inputs; a wrong choice fails the replay, and never passes wrong results.
- **Test:** `ReplayCommandTest.findsTheInputOfAnIdThatTwoFilesHave`.
- **Cost:** None.
