# `--reconcile --count` rewound the position

- **Found by:** an independent model tester (edge cases).
- **Symptom:** The next export wrote 600 of 1,000 results again.
- **Cause:** The comparison stopped at `--count`, and its end replaced the position.
- **Fix:** The combination is a usage error, and a reconciliation always compares every unconsumed result.
- **Test:** `ExportSafetyCases.refusesToReconcileOnlySomeResults`. `writesNoResultAgainFromANewSubscription` passed both options, and now reconciles without `--count`; its assertions are unchanged.
- **Cost:** None.
