# A source preferred an empty sink to an intact one without controllers

- **Found by:** an independent model tester (check of the server's fixes).
- **Symptom:** One sink reached neither the controllers nor the other sink, which returned with a new disk. The sources stopped copying, and 205,000 results kept one copy.
- **Cause:** `BackupPolicy` [preferred a sink that sends reports](empty-sink-counts-as-copy.md) even if it had no results, and then saw nothing to copy.
- **Fix:** That preference holds only while the sink has results that the source lacks. Otherwise the higher synced offset decides.
- **Test:** `RepairProgressTest.copiesTheResultsOfASinkWithoutControllersIfTheOtherSinkIsEmpty`.
- **Cost:** None.
