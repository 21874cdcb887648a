# A reconciliation before any new event did not identify its history

- **Found by:** an independent model tester.
- **Symptom:** An older backup was restored and reconciled before any new event, and then a newer one. The second reconciliation repeated results in two ways: it ignored what the export had written in between, and it wrote the results again that the first had abandoned.
- **Cause:** A reconciliation's records named its history by a history token. That names only results, and both backups have the same results up to the end of the older one.
- **Fix:** Each reconciliation commits a `ReconciliationMarker`, a new producer id, and names it in its records. A backup has that id exactly if it follows the reconciliation. So the first case is refused, as it is with new events, and the second compares the abandoned records again.
- **Tests:** In `ExportRestoreTest`, with real nodes and a real broker: `refusesANewerBackupAfterAReconciliationWithoutNewEvents` and `comparesAbandonedResultsAgainIfANewerBackupHasTheirEvents`. `reconcilesAfterTheRestoreOfABackupThatFollowsAReconciliation` is their control.
- **Cost:** One producer id per reconciliation. If a restore discards a reconciliation and no result, the export can continue without a new one; a later reconciliation then needs `--abandon-lost-events`, although it repeats nothing.
- **Rejected:** Storing the token of the export's first transaction after the reconciliation. That adds state to every writer, and does not cover the abandoned records.
- **Limit, from the code:** The first check reads only the reconciliations of the same position, so not those of a subscription with another name.
- **Still open:** An independent model tester showed the refusal under "Cost" on real processes. It repeated no result with `--abandon-lost-events` (`reconcilesAfterARestoreHasDiscardedAReconciliationAndNoResult`, an expected failure).
