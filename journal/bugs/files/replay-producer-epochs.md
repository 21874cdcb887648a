# `replay` failed correct results of a restarted or older producer

> Superseded by [`replay` assigns results to rows by their order](../../replay-without-search.md).

- **Found by:** an independent model tester (files).
- **Symptom:** Correct results failed under every `--input-epoch` after the documented restart for an added category, and with `--model` for a producer from before that model.
- **Cause:** A file had one epoch, and with `--model` no earlier job was known.
- **First attempt:** `--input-epoch FILE=0,1@COUNT` and `--earlier-job` state both. The documented `FILE=0` still failed.
- **Fix for restarts:** From the given epoch on, `replay` searches for them. A producer's epoch never decreases and never exceeds the cluster's, and every bit must still agree.
  A new weight is 0, so a restart can change the training before any prediction. A mismatch therefore backtracks to the labelled rows before it.
- **Fix for `--model`:** `model export --with-state` includes the earlier jobs that had other names.
- **Rejected:** Searching without `--input-epoch` too. A cluster that dropped an added feature would then pass as an older producer.
- **Tests:** `RestartSearchTest`, and the audit in `JobUpdateTest.producersContinueAcrossAJobUpdateAndARestart`.
- **Cost:** While a restart is possible, `replay` retains about 128 MiB of events, and searches for some seconds before it reports a wrong result.
  The export makes one call per earlier epoch. Earlier releases refuse a model file with `earlier_jobs`, and `StoredDataCompatibilityTest` compares exports without that key.
- **Open:** `@COUNT` is still needed if the restart changes the stream, id or label column, or lies beyond the limits of the search. Both are expected failures.
