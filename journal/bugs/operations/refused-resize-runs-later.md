# A refused resize was applied by a later run without options

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** `--remove source-0 --sources 2` was refused for lack of `ca.key`. A later `cluster resize DIR` removed source-0.
- **Cause:** The request was saved before the checks of memory, addresses and certificates.
- **Fix:** It is saved after them, just before `cluster.yaml` is written.
- **Test:** `PendingResizeTest.doesNotApplyARefusedRequest`.
- **Cost:** None.
