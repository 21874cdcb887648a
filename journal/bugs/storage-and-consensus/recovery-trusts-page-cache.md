# A restart took the cached bytes of a failed write-back for synced records

- **Found by** an independent model tester in `consume`, and then by reading the nodes' writers for the same mistake.
- **Symptom:** not seen on a node. On ext4 on a full thin volume, a buffered file of 4 MiB failed its sync, passed the next one, read back completely, and had none of its bytes after a remount.
- **Cause:** recovery synced each file and trusted what it then read. That holds with O_DIRECT, but `FileDisk` uses the page cache where the block size exceeds 4 KiB or O_DIRECT is refused, and some file systems accept and ignore it.
  A source could count such a record as a copy. A controller could overwrite its only durable generation.
- **Fix:** the first access to a nonempty file syncs it and evicts its pages (`PageCache`). After that, the cache no longer served the file above.
- **Test:** `FileDiskTest.evictsTheCachedPagesOfAnEarlierProcessBeforeItUsesAFile`.
- **Cost:** one more sync and three system calls per file at a start.
- **Rejected:** writing the recovered records again. A power loss during that write could damage records that were synced.
- **Found right by reading:** a running node retires a segment after a failed write or sync, and a controller then writes its whole log again. A backup writes a new file and stops at the first failure. A restore needs empty directories.
