# The model history filled disks that were sized as documented

- **Found by:** an independent model tester.
- **Symptom:** With a hashed job and disks of three times `backlog.max_bytes`, acknowledgements stopped for good although every result was consumed.
- **Cause:** Kept versions could take 768 MiB on any disk. They were evicted only at a checkpoint, which needs space for another table.
- **Fix:** From cluster version 6 on, each node reports the size of its file system with its tables. Each kind of version may take a sixteenth of the smallest, and the log evicts at the report, so a stuck cluster recovers at a restart.
- **Test:** `HashedWeightsRecoveryTest.keepsOnlyTheVersionsWhoseTablesFitTheDisks`.
- **Not chosen:** evicting whenever a disk is full, which lets any other program's files erase the history; and a limit from `backlog.max_bytes`, which shrinks the history on large disks.
- **Wrong first attempt:** a table still counted as at least 2 MiB, so the simulation's disks of 16 MiB kept no version, and all of its tests still passed. That minimum now shrinks with the files.
