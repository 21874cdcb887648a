# A restart on a full disk stopped every controller

- **Found by:** an independent model tester (review of [the compaction after a failed write](../storage-and-consensus/full-disk-under-load-loses-quorum.md)).
- **Symptom:** The controllers' disk filled while `log-1` had 3 MiB and `log-0` 1 MiB. Producers continued. After a restart, there was no quorum until space was freed, although the metadata was small.
- **Cause:** The entries outgrew `log-0` without a failed write. A start must write the whole log there, and cannot compact it, because the commit index is not stored.
- **Fix:** If the other file cannot be extended, a controller compacts its log 256 KiB before that file's size, provided that the result leaves 512 KiB free there.
- **Test:** `NodeBoundsTest.controllersRestartOnFullDisksWithOneSmallLogFile`.
- **Cost:** On a full disk, up to one snapshot per 256 KiB of entries. Otherwise one comparison per poll. Metadata that has grown into that margin still needs free space.
