# The allocation of holes took the last free space

- **Found by:** an independent model tester (review of [that allocation](sparse-copy-loses-log-space.md)).
- **Symptom:** A sparse copy on a disk with 600 KiB free started without a quorum, so no result could be consumed. Before that change, it served.
- **Cause:** The first controller filled the disk with zeros, and the others could not write their first record.
- **Fix:** A node allocates a hole only if 8 MiB stay free.
- **Test:** `SparseFilesTest.allocatesAHoleOnlyIf8MebibytesStayFree`.
- **Cost:** With less free space, the holes remain until a later start.
