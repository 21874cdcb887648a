# The export of a replaced subscription repeated every result

- **Found by:** an independent model tester.
- **Symptom:** After `--reconcile` with a new subscription, the earlier one's export still ran or started again. The topic had 300 results of 200 events.
- **Cause:** Each subscription has its own position and transactional ids, and a reconciliation changed only its own.
- **Fix:** `SubscriptionReplacement` marks the binding of each other subscription with a common stream, and then fences its writers. Only the end of its own reconciliation removes the mark.
- **Test:** `ExportSafetyTest.stopsTheExportOfASubscriptionThatAReconciliationReplaces`.
- **Cost:** A marked binding has the format 23, which earlier releases refuse. A reconciliation that is then refused has stopped the other export, which can start again.
- **Regression of the first fix,** found by an independent model tester: a mistyped `--subscription` marked the running export for good, and advised deleting its subscription. The name is now checked first, and a refusal removes the marks of its run (`ExportSafetyTest.aRefusedReconciliationReplacesNoSubscription`).
- **Limit, from the code:** A first start without `--reconcile`, at the end of another subscription or with a stream filter, replaces nothing, so both exports can run.
