# `consume` repeated rows if a rotation followed a restoration

> Superseded by [consume rotates its own files](../../consume-rotates-its-own-files.md).

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** 20 of 60,000 rows were in two files after 122 random rotations and 10 kills. With the rename timed, 156 were after 4 rotations.
- **Cause:** The state was cleared after the restoration, and described the output again only once a subscriber was open. Until then, nothing recorded the restored rows, of which some were uncommitted.
- **Fix:** One write of the state's fields replaces the old output by the restored one. The ring buffer has an origin, so no row moves. Restoring only the committed rows was rejected: a truncation in that interval would still lose them.
- **Test:** `RotationRecoveryTest.*AfterItsRestoration`.
- **Cost:** One more field in format 2 of the state file.
