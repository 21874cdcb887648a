# A sink with a discarded directory waited, and blamed the controllers

- **Found by** a rerun of an independent model tester's script (data path).
- **Symptom:** after a restore, one sink started with its directory from before the restore. In some runs it neither exited nor served,
  and logged `No controller with a quorum and at least 315 committed entries answers`. It returned no wrong result.
- **Cause:** the restored log had only 152 entries, and a mark was verified only against a log of at least its length.
- **Fix:** each announcement of a controller is verified. If it has a later term than the mark's segment, but no more entries and another segment,
  it is no prefix of the node's history. The node then exits with `the controllers' history contradicts ...`.
- **Test:** `MetadataReplicaTest.refusesAShorterHistoryOnlyIfItCannotBeAPrefix`.
- **Cost:** three comparisons per announcement.
- **Limit:** if the clocks were ahead before the restore, the restored log has lower terms, like that of a controller that lags. The node then waits until the log reaches its mark.
