# Online backups

**Problem.** A full backup was a copy of the directories of a stopped cluster, so each backup stopped dispatch. Copies of running nodes do not fit together:
an older checkpoint beside newer producer sequences loses events without a trace, because `produce` then skips rows that have no result.

## The design

A backup is the metadata after one entry of the log, the model after exactly the micro-batches of that metadata, and the results that were unconsumed there.
Every event in it is scored, so it needs no payload. docs/internals/architecture.md names the classes.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to get the model at the entry | The sink that answers ends one step of its scoring there | An entry in the order, like a freeze. It would leave a gap in the results' micro-batch numbers, and its saved versions would evict those of imports and job updates. Waiting until a step happens to end there: under a backlog each attempt takes the whole backlog's time |
| A sink fails | The client repeats the call elsewhere, and gets a later entry. Results are then read from either sink of a pair, by offset | Every sink takes the snapshot at the same entry. All sinks would pause together, and would keep state for a client that may be gone |
| Retaining results | A lease in the log, which the client renews | A subscription with `max_lag`: it never expires in an idle cluster, an expired one stays listed, and it would be in the backup |
| A slow backup | Its lease ends at a quarter of `backlog.max_bytes` | No limit: producers would be refused for a backup's sake |
| The restored state | Ends with a lineage segment that is chosen at the backup | The entry's own position. The restored state has a later checkpoint than the real one at that position, so a node that was paused exactly there would follow the restored log from another state |
| Private keys | None in the file | An option to include them. Backups are copied widely, and one with `ca.key` lets its reader join the cluster. New certificates cost one command |
| An existing `cluster.yaml` | Kept, if it has the same controllers, sources and sinks | Always the backup's: no restore to other machines, or where the file is read-only |
| The checksum | CRC-32C of the whole body, verified before the first write | SHA-256, which came first. A backup is not signed, so it protected against nothing more |

## Latency

`experiments/backup/measure` at 1.5 million `freight` events/s, label share 0.02, with 2 sources, 2 sinks and 10 processors on 14 cores and one ext4 disk. **The machine was shared:**
other builds and tests used its other cores and the same disk, at a load average of 60 to 140. So the phases without a backup are the reference. Every result was checked, and none was wrong or refused.

The worst latency of each phase, in ms:

| Phase | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| No backup | 76 | 129 | 112 |
| Three backups of 1 to 4 MB, while the subscriber keeps up | 175 | 331 | 100 |
| A subscription stops reading; no backup | 316 | 493 | 184 |
| A backup of 220 to 260 MB | 67 | 246 | 179 |
| One of 470 to 590 MB, during which a controller is killed | 120 | 329 | 106 |
| One of about 900 MB, during which a sink is killed | 92 | 843 | 131 |

In runs 1 and 3 no result was later than 200 ms during a backup. Run 2 missed that, as did its phase without a backup, and its last backup did not finish within the run's time limit.
The killed controller was not necessarily the leader.

Two earlier runs had no phases. Without any backup the worst latency was 462 ms. The other was overloaded from its warm-up on, reached 4.5 s, and drained while its backup ran.

**On an otherwise idle 32-core machine**, one run of the same script at 06b0c68a stayed within 200 ms in every phase, with no wrong or refused result. Its last backup passed `cluster restore --dry-run`.

| Phase | p99.9, ms | Worst, ms | Gap, ms | Duration of the backup, s |
| --- | --- | --- | --- | --- |
| No backup | 26 | 29 | 18 | |
| Three small backups | 66 | 71 | 48 | 2.8 in all |
| A subscription stops reading; no backup | 30 | 34 | 19 | |
| A backup of 10 million results | 31 | 34 | 21 | 3.3 |
| One of 15 million (287 MB), during which a controller is killed | 75 | 81 | 49 | 4.2 |
| One of 22 million (412 MB), during which a sink is killed | 111 | 124 | 55 | 6.3 |
| Afterwards | 67 | 96 | 30 | |

## Speed

A small backup took 1.6 to 3.2 s, with the start of the JVM. A large one copied 20 to 37 MB/s, or 1 to 2 million results/s. I blamed SHA-256, which has no intrinsic under the command's C1 compiler,
but CRC-32C (runs 2 and 3) changed nothing. The command has one read of 1 MiB in flight, which a sink serves by one direct read per micro-batch, and it syncs its file every 8 MiB, here on the same busy disk. I did not profile which of these is the limit.

## Tests

`BackupTest` takes backups continuously under the simulation's faults and resizing, and compares the model, the producer sequences, the history and the results with the committed log.
With 6 seeds, it found the planted bug `backup-without-lease` in 1 and `backup-without-recent-changes` in 5.
It does not restore, because the simulation's checkers follow one history. `BackupCommandsTest` restores real processes.

One manual run took a backup while `produce` ran and a sink pair was leaving, at offset 44,345, and restored it 36,000 events later. The `produce` that had kept running failed and named the restore.
A new one skipped exactly 44,345 rows, `cluster resize` completed the removal, and `replay` agreed with all 150,000 results.
