# A controller did not resume with the documented 8 MiB free

- **Found by** an independent model tester (consensus).
- **Symptom:** with 12 MB of metadata and 9 MiB free, an empty controller stayed unhealthy, and logged only `No space left on device`.
- **Cause:** each log file starts with a whole snapshot, so no fixed amount suffices. The documented figure cannot be met.
- **Fix:** the warning names the size that the file needs, and the manual says how the files grow.
- **Test:** `RaftConsensusTest.namesTheRequiredSpaceWhenAWriteFails`.

## Why no controller can resume with 8 MiB

A controller that votes must have synced the committed metadata, or an acknowledged commit would be on one disk. Cursors are arbitrary bytes, so 3,000 cursors of
4,096 bytes need 11.7 MiB in any encoding, and the limits admit 20 MiB of them. An empty directory has no file to reuse, and could not reserve space earlier.

Compressing the snapshot would pass the tester's script, whose cursors are zeros, and fail for random ones. Lowering the limits to 8 MiB would refuse metadata that released clusters hold.
So the controller stays out of the quorum until its snapshot fits, and then resumes by itself.
