# `subscription divide` left committed rows in a hidden file

- **Found by** an independent model tester.
- **Symptom:** 1,000 of 2,000 results were only in `.ecstream-consume.open`, and no error named it.
- **Cause:** only a later run of the same reader finished that file, and a division refuses it. A deletion, an expiry and a fence had the same effect.
- **Fix:** after a failed run, `AbandonedDirectory` asks whether any run can continue. If none can, it publishes the synced rows below the lowest last commit of the new readers.
- **Test:** `ConsumeCommandTest.finishesTheHiddenFileThatNoRunCanContinue`.
- **Limit:** the cluster does not record the position of a division or a fence. If the last commit's outcome is unknown and the new readers have advanced, its rows can be repeated, and a note names them.
  After a kill and a deletion, the directory's owner cannot be verified, so the error only names the file.
