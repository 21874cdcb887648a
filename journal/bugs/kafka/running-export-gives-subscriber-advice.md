# An export that ran through a restore gave a subscriber's advice

- **Found by:** an independent model tester (Kafka connectors).
- **Symptom:** The cluster was restored while an export ran. The export exited, and advised discarding the stored results and opening the subscription at its position, which a user of the command cannot do.
- **Cause:** Only the opening of the subscriber translated a rejected history token. A running subscriber gets the same rejection when it reconnects.
- **Fix:** `ExportRun` translates it for the whole run, so the message names `--reconcile`.
- **Test:** `ImportRestoreCases.asksForAReconciliationOfARunningExport`.
- **Cost:** The message no longer has the last exported offset.
