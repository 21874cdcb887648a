# An update that narrows a wide job cannot be undone (open)

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an update removed features of a job of 1,102, the printed undo was refused, since 500 events of it exceed a micro-batch.
- **Cause:** The removal raises the request size that producers may use, and an update must not lower it.
- **Fix:** Not attempted. Capping the request size of every epoch at that of the first job would allow the undo, but clusters that are already narrowed have producers and stored requests above that cap.
- **Test:** `WideJobUpdateTest`, an expected failure.
- **Cost:** None.
