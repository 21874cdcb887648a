# An interrupted resize removed processors that were added later

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After an interrupted `--sources 2 --processors 3`, a group was added to the file. `cluster resize DIR` removed it and exited 0.
- **Cause:** The saved request had the count, which was applied to the new file.
- **Fix:** The processors are [written first](resize-refused-after-removal.md). The saved steps then have only the ids to add and to remove.
- **Test:** `PendingResizeTest.keepsAProcessorThatIsAddedToTheFileAfterAnInterruption`.
- **Cost:** None.
