# A controller did not resume with the documented 8 MiB free

- **Found by** an independent model tester (consensus).
- **Symptom:** with 12 MB of metadata and 9 MiB free, an empty controller stayed unhealthy, and logged only `No space left on device`.
- **Cause:** each of the two log files starts with a whole snapshot.
- **Fix:** a first record that would not fit into both files is compressed. If it still does not fit, the warning names the space that both files lack.
- **Failed attempt:** the warning named the size of one file, so a controller could stop again at its next snapshot.
- **Tests:** `LogFilesTest.storesALargeSnapshotOnce8MebibytesAreFree` and `theSpaceThatAFailedWriteNamesSufficesForBothFiles`.
- **Cost:** format version 4 for such a record, and a compression per snapshot or retry while the disk is that full.

## What 8 MiB cannot hold

The model tester's cursors are zeros, so they compress almost completely. Hashes, which fill the cursors of `produce`, do not.

| Compressed metadata | An empty controller with 8 MiB free |
| --- | --- |
| Up to 3.5 MiB | Resumes |
| Up to 8 MiB | Waits. One copy fits, but the next snapshot must not overwrite the only one, or a power loss on every machine would lose all three logs. Only a store that updates parts of the metadata would fit, and none was tried |
| More | Waits, as it would with any design |

A controller that votes must have synced the committed metadata, or an acknowledged commit would be on one disk. Cursors are arbitrary bytes, and the limits admit 20 MiB of them.
There are more such states than contents of 8 MiB, so no encoding holds them all. An empty directory has no file to reuse, and could not reserve space earlier.
Lowering the limits would refuse metadata that released clusters hold. So this is a limit, and the warning that names the space is its guard.
