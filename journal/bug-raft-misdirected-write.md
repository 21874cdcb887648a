# A misplaced block kept a controller from starting

- **Found by:** the new fault tests of the Raft log on real files.
- **Symptom:** With a later record of the same file in block 0, the controller exited with "belongs to another cluster_id" instead of repairing its log.
- **Cause:** A record's checksum does not cover its position.
- **Fix:** Recovery stops at a record that does not continue its predecessor: only the first has a snapshot, terms do not fall, and indexes have no gap.
- **Test:** `RaftFileFaultTest`.
- **Cost:** None. The format is unchanged.
