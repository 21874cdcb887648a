# `--reconcile` matched the results of an earlier cluster

> Superseded by [An export's bindings are stored, and only explicit commands change them](../../export-bindings.md).

- **Found by:** an independent model tester (Kafka).
- **Symptom:** After a move and a later restore, 200 results of repeated ids were never written.
- **Cause:** Every record with a high enough `offset` counted, whichever cluster had scored it.
- **Fix:** Each result has the header `ecstream.cluster`. For results of earlier releases, the position stores the offset from which they cannot be this cluster's: 0 for a cluster that starts empty, and the position at the upgrade otherwise. The topic's end offsets at the move would not do, because the old export writes on during the overlap. Left: if both the move and the backup precede the upgrade, nothing tells the clusters' results apart.
- **Test:** `MoveCases.reconcilesOnlyAgainstTheResultsOfItsOwnCluster`. Expected failure: `reconcilesOnlyAgainstItsOwnClusterAfterAMoveWithAnEarlierRelease`.
- **Cost:** 54 bytes per result before compression. The effect on the rate was not measured.
