# A sink was healthy while its checkpoints did not advance

- **Found by:** an independent model tester, as part of [the oversized checkpoint](../storage-and-consensus/oversized-checkpoint.md). The simulation repeats it with disks that store no table.
- **Symptom:** No input was released, and every `/health` answered 200. An unhealthy sink named no cause except lost input, and a controller none for a slow disk or a missing quorum.
- **Cause:** A sink's health covered only its results.
- **Fix:** A sink is unhealthy once the checkpoint has not advanced for 30 s although later results are safe, plus 1 s for each MiB of its table. Sinks and controllers name every cause.
- **Test:** `SinkHealthTest`.
- **Not counted:** a checkpoint that waits for unconsumed results without a second copy, which the log forbids to pass. `ecstream_under_replicated_events` reports those. A joining sink also becomes ready beside a stalled checkpoint, since it may be the remedy.

Every proposal was read for an outcome without a handler:

| Proposals | Outcome |
| --- | --- |
| Runs | Each request gets its response, or its call fails. `RunBuilder` limits the ranges to 1 MiB |
| Calls of clients and administrators | The caller gets the failure |
| Probes, reports of tables, members and copies, additions of holders, skip marks, ends of leases | The sender derives them from the metadata again until it shows them, which also covers an unknown outcome. They have no payload or model, and are far below the size limit |
| Checkpoints | The log ignores one whose results or tables are not safe, and the sink proposes again. A lasting stall or failure is now the cause in `/health` |
