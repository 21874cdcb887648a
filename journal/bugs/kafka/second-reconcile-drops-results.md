# A second `--reconcile` matched a record again

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** After two restores, 100 results of reused ids were never written, and the reconciliation exited 0.
- **Cause:** The first restore had shortened the history. The records that its reconciliation matched kept their higher offsets, so they still counted in the second.
- **Fix:** A reconciliation stores a hash of each such record in the position topic, with its end offset and history token. A later one ignores these records if its subscription has passed that offset in the same history.
- **Rejected:** Ignoring every record from before a reconciliation. Events that are sent again late would get a second result although `--reconcile` is repeated.
- **Test:** `ExportSafetyCases.matchesARecordInOnlyOneReconciliation`.
- **Cost:** 8 bytes per such record stay in the position topic, which a reconciliation now reads whole. What an earlier release has matched is unknown.
