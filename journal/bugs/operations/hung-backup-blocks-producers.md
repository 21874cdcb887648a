# A backup on a hung disk stopped the producers

- **Found by** an independent model tester (backups).
- **Symptom:** while the backup's fsync hung, producers were refused after 219,910 micro-batches, although every result was consumed.
- **Cause:** an I/O thread kept renewing the lease, whose only limit was in bytes. Its results also count toward the micro-batches that the heaps can index, and it stopped growing once producers were refused.
  By the code, such a lease could also keep a disk full, or block the removal of a sink pair.
- **Fix:** each source ends a lease at a quarter of the limit on micro-batches, with the existing command, so no rule of the log changes.
  The backup ends its lease after its last read, and fails if an earlier file operation takes 2 minutes.
- **Tests:** `BackupTest.aLeaseEndsBeforeItsMicroBatchesFillTheResultIndex` and `BackupFileTest.stopsWaitingForAHungFileCall`.
- **Cost:** with small micro-batches, a slow backup fails earlier. Each write of about 1 MiB starts a thread.
