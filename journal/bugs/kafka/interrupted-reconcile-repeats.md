# The export repeated the results of an interrupted `--reconcile`

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** After `--reconcile` was killed, the ordinary export started, and wrote the reconciled results again.
- **Cause:** A reconciliation changed the position only at its end. That stopped the export only if the earlier position was invalid, not if it was valid or absent.
- **Fix:** Each of its transactions writes a position with the header `ecstream.reconciling`, which only a reconciliation accepts. A starting export checks it before it fences, so a service manager's restarts do not interrupt the reconciliation.
- **Test:** `ExportSafetyCases.refusesToContinueAfterAnInterruptedReconciliation`.
- **Cost:** One position record per transaction of a reconciliation.
