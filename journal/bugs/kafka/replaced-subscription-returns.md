# A replaced subscription wrote again after a restore, or when it was created again

- **Found by:** an independent model tester.
- **Symptom:** After `--reconcile` with a new subscription and the restore of a backup from before it, the earlier export started and repeated results. So did that subscription after its deletion and creation.
- **Cause:** The replacement was recorded only in the cluster, in the binding of the replaced subscription, but the position that it invalidates is in Kafka. A restore undid the mark, and a new creation token ignored it.
- **Fix:** A reconciliation stores a `StreamClaim` with its subscription's filter in the position topic. An export refuses a position that precedes another subscription's claim of one of its streams. The reconciliation need not know the other subscriptions, so this covers those that are absent or unbound when it runs.
  A start reads no more than before, because the backward scan for the position passes every later claim.
- **Tests:** `ExportRestoreTest.refusesAReplacedSubscriptionAfterARestore` and `ExportSafetyTest.refusesAReplacedSubscriptionThatIsCreatedAgain`, both with real nodes and a real broker.
- **Cost:** One more transaction per reconciliation. On a reconciled topic, a new subscription of the same streams needs `--reconcile` even if it starts at the end. Reconciliations of earlier releases left no claim.
- **Rejected:** Removing the mark in the binding. It stops a running export before the reconciliation reads the topic, and a refusal can revert it; a claim is written only once the reconciliation writes.
