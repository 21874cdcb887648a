# A restarted export took over the subscription `default`

> Superseded by [An export's bindings are stored, and only explicit commands change them](../../export-bindings.md).

- **Found by:** an independent model tester (Kafka).
- **Symptom:** After `export:TOPIC` was deleted, the restarted export read `default` and committed it. That subscription's consumer got 100 of 1,000 results.
- **Cause:** Every position named `default` counted as one of release 0.3.0, although every export without `--subscription` uses that name.
- **Fix:** A position has headers with its cluster and subscription, and an export stores them at its start. Without them, it continues on `default` only if its group has no heartbeat, which 0.3.0 never wrote; otherwise it refuses and names both remedies. The key is unchanged, so old and new processes still fence each other. The creation token is not stored, since creating the subscription again is a supported step. Left: a position without headers whose heartbeats were deleted too, or lost in a restore, still counts as one of 0.3.0. Kafka and the cluster then hold exactly what an export of 0.3.0 leaves, so refusing it would stop every such export at its upgrade.
- **Test:** `ExportOwnerCases`, `MoveCases.refusesThePositionOfAnotherCluster`. Expected failure: `ExportOwnerCases.leavesTheDefaultSubscriptionAloneAfterItsHeartbeatsWereDeletedToo`.
- **Cost:** Three headers per position. An export that already wrote heartbeats and still reads `default` needs `--subscription default` once.
