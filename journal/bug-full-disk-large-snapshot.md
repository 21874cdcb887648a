# A controller did not resume with the documented 8 MiB free

- **Found by** an independent model tester (consensus).
- **Symptom:** with 12 MB of metadata and 9 MiB free, an empty controller stayed unhealthy, and logged only `No space left on device`.
- **Cause:** each log file starts with a whole snapshot, so no fixed amount suffices. The documented figure cannot be met.
- **Fix:** the warning names the size that the file needs, and the manual says how the files grow.
- **Test:** `RaftConsensusTest.namesTheRequiredSpaceWhenAWriteFails`.
