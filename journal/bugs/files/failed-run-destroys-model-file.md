# A failed `run` destroyed the earlier model file

- **Found by:** an independent model tester (files).
- **Symptom:** On a full disk, `--model` was left as invalid JSON.
- **Cause:** The file was rewritten in place.
- **Fix:** A temporary file is synced and renamed, by the code that also writes `cluster.yaml`.
- **Test:** `RunCommandTest.keepsTheEarlierModelIfTheNewOneCannotBeWritten`.
- **Cost:** The directory must be writable.
