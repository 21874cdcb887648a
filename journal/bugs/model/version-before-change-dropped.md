# The version before a change can be missing from the history

This bug is open.

- **Found by:** the simulation with hashed changes, in 5 of 600 seeds beyond the default ones. It has not been shown on real processes.
- **Symptom:** An export or rollback of the version before a confirmed change fails with `NOT_FOUND`. The version after the change is kept, and every result is right.
- **Cause:** A sink proposes its checkpoint without each version whose table is neither safe nor requested by itself (`CheckpointTables.omitUnavailableVersions`), although another node has that table.
  - In seed 372, it was the table of the cluster's own checkpoint. Its three holders were unconfirmed, and the proposing sink lacked it.
  - In seed 631, the proposing sink had the table, and only the other sink had requested it. Why this sink had not is not established.
- **Left to try:** omit a version only once the registry reports its table as lost. A request of a sink that stays down must then not stop the checkpoints.
- **Test:** `ChangeVersionLossTest`, an expected failure.
