# Two defects of backups and restores on full disks

- **Found by:** an independent model tester.

## A backup blamed the processors

- **Symptom:** With hashed columns and every disk full, `cluster backup` waited out its timeout, and advised checking the processors.
- **Cause:** The backup's table must be synced in two zones. The client replaced the sinks' answers, which said so, with its own text.
- **Fix:** The message names the disks, and includes the sinks' last answers. The backup still needs that space.
- **Test:** `BackupReaderTest`.

## A restored node could not write its history marks

- **Symptom:** After a restore, all sources and sinks failed to write their marks on a full disk. Seen once.
- **Cause:** The restore wrote a history segment of 8 KiB, which the log then reused as if it had its 256 KiB.
- **Fix:** The restore writes the whole segment.
- **Test:** `SegmentFileWriterTest`.
