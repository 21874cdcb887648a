# A refused resize had already removed a source

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** Without `ca.key`, `--sources 2 --processors 6` removed source-2 and then failed.
- **Cause:** The processors were planned, checked and written only after the members had changed.
- **Fix:** One configuration has the added members and the new processors. It is checked and written before any other change.
- **Test:** `PendingResizeTest.doesNotApplyARefusedRequest`.
- **Cost:** None. Processors now change before the members.
