# An interrupted resize removed a source that was added later

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an interrupted `--sources 2`, a source was added to the file. `cluster resize DIR` removed it and exited 0.
- **Cause:** The saved request had the count, which was applied to the new file.
- **Fix:** Once the file lists the added members, the saved request has the ids to remove instead of the counts of sources and sinks.
- **Test:** `PendingResizeTest.keepsANodeThatIsAddedToTheFileAfterAnInterruption`.
- **Cost:** None.
