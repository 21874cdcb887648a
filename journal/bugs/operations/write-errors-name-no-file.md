# A full disk or a failed sync named no file

- **Found by:** an independent model tester.
- **Symptom:** `consume` and `produce` exited with only `No space left on device`.
- **Cause:** the errors of an open `FileChannel` have only the text of their errno.
- **Fix:** `FileWrites` adds the path to the writes and syncs of `consume`'s rows and state, to the merges of the index, and to `FileSync`.
- **Test:** `ConsumeCommandTest`, under a limit on the file size.
- **Cost:** none.
