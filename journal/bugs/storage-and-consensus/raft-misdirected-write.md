# A misplaced block kept a controller from starting

- **Found by:** the new fault tests of the Raft log on real files.
- **Symptom:** With a later record of the same file in block 0, the controller exited with "belongs to another cluster_id" instead of repairing its log.
- **Cause:** A record's checksum does not cover its position.
- **Fix:** Recovery stops at a record that does not continue its predecessor: only the first has a snapshot, terms do not fall, and indexes have no gap.
- **Test:** `RaftFileFaultTest`.
- **Cost:** None. The format is unchanged.

## A misplaced record that continues its predecessor

- **Found by:** an independent model tester (review of this fix); reproduced on a simulated disk.
- **Symptom:** A record replaces an uncommitted entry, and the next record is written over it. Recovery returned the replaced entry followed by the later one.
  Raft compares only the last term and index, so that controller would apply an entry that was never committed.
- **Cause:** Terms and indexes cannot show that a record is missing between two others.
- **Fix:** Format version 3 combines the checksum with the record's position. The first record's checksum is unchanged, so an earlier release still reads the version and refuses the file.
- **Test:** `LogFilesTest`.
- **Cost:** A new format version. A file of version 2 has only the earlier check, at the one start that reads it.
