# The export missed a restore if its last result was the same

- **Found by:** an independent model tester (clients and connectors).
- **Symptom:** After a restore, the files were sent in another order. The export continued, lost the results of 100 events and repeated 100 others.
- **Cause:** It compared only the result at its last offset, which two histories can share.
- **Fix:** The position stores the subscriber's history token, and the export opens its subscription with it. The comparison remains for positions of earlier releases, which have no token until their next result.
- **Test:** `ExportSafetyCases.refusesAnotherHistoryThatHasTheSameLastResult`.
- **Cost:** A header of up to 55 bytes per position. An export that was stopped during 4,096 starts of a controller needs `--reconcile`.
