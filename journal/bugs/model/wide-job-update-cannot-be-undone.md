# An update that narrowed a wide job could not be undone

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an update removed features of a job of 1,102, the printed undo was refused, since 500 events of it exceed a micro-batch.
- **Cause:** The removal raised the request size that producers may use, and an update must not lower it.
- **Fix:** An update stores the request size of its predecessor, and sources report and enforce the stored size. A job is valid if that many events, and as many as under the first job, fit a micro-batch.
- **Rejected:** Capping every epoch at the first job's size. A cluster that an earlier release has narrowed has producers and stored requests above that cap, so there the undo is still refused.
- **Test:** `WideJobUpdateTest`.
- **Cost:** Requests no longer grow after such an update. Micro-batches of smaller requests never did.
