# A reconciliation repeated results after the restore of a newer backup

- **Found by:** an independent model tester.
- **Symptom:** An older backup was restored and reconciled, and then a newer one. 100 of 300 events had two results.
- **Cause:** A reconciliation ignores the records below its first offset. Those of the first recovery belonged to a history that the newer backup lacks.
- **Fix:** Each reconciliation stores its first offset and history token. A later one refuses to write if the cluster rejects the token of one that starts below its own first offset.
- **Test:** `ExportSafetyTest.refusesToReconcileAboveTheStartOfAnotherHistory`.
- **Cost:** One record per reconciliation in the position topic. The newer backup is usable only with repeats, or with a new topic. The reconciliations of earlier releases are unknown.
- **Rejected:** Comparing those records too. The cluster has released its results below the position, so their records would count as lost or match later events.
