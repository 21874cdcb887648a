# A replaced `consume` left committed rows in its hidden file

- **Found by:** an independent model tester.
- **Symptom:** A paused reader of a shard was replaced, and then got SIGTERM. It exited 143, and no finished file had its 20 committed rows. A run after SIGKILL did not finish the file either.
- **Cause:** `StopSignal` was closed before `AbandonedDirectory` ran, so the JVM halted. A killed run does not know that it was fenced, and the next one only refused the directory.
- **Fix:** `StopSignal` stays open until the command ends. A run whose intact hidden file ends below the last commit finishes it before it refuses the directory.
- **Review:** another independent model tester showed that a full disk, or a kill between the state's write and the rows', still hid them: the file counted as truncated. It now does only if it ends before the last sync.
- **Tests:** `ConsumeCommandTest.finishesTheHiddenFileOfAFencedRunBeforeASignalCanEndIt` and `finishesTheHiddenFileOfAKilledRunAfterAnotherReaderHasPassedItsEnd`.
- **Open:** that rerun opens the shard before it compares the directory, and so fences a running replacement.
- **Cost:** After a kill, the finished file [can have rows that the other reader has repeated](uncommitted-rows-published-after-division.md). The error names their first offset.
