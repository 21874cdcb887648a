# A sink served results that a restore had discarded

- **Found by** an independent model tester (backups).
- **Symptom:** a sink crashed 0.5 to 1 s after a backup, and started with its old directory beside the restored nodes. It was healthy, and served 1,000 discarded results at the offsets of new events.
- **Cause:** an online backup forks the history inside a lineage segment. The sink's history mark preceded the fork, so it was a prefix of the restored log, but its results were newer than the mark.
  A source's copies had the same window. So had a running node without controllers, whose peers send it results before their entries.
- **Fix:** `cluster restore` flags the segment that it writes. A source or sink whose position precedes that segment exits before it opens a session, and `HistoryFilter` accepts no message from such a position.
  `SinkProgress` and `CopyReport` now carry the sender's position too. I did not show that they caused harm.
- **Tests:** `RestoreTest.stopsANodeWhoseHistoryMarkPrecedesTheBackup`, `HistoryFilterTest.acceptsNoPrefixFromBeforeARestore` and `sendsThePositionOfTheReplica`.
- **Cost:** a node that was down since before the backup must be emptied, although its data may be valid. The two reports grow by about 16 bytes.
- **Rejected:** dropping the results beyond the fork. Released records can be recovered again, and after the next mark they would pass for valid.
  Also a history token in each result's key: after a rollback of the release, valid results would lack it.
- **Not covered:** a node that was not restored and has also lost its history segments has no position to compare.
