# An import took the log of a former leader for a truncation

- **Found by:** an independent model tester (Kafka import and export).
- **Symptom:** While a replaced leader could not reach Kafka's controller, a starting import often exited with "Kafka truncated the log", and advised a new `--producer-id`. That would repeat every event.
- **Cause:** The import compared its offset with an end offset of an earlier leader epoch. It also reported a truncation if the broker did not know its epoch.
- **Fix:** In both cases the import exits with the actual cause, and continues at its offsets when it is run again.
- **Test:** `FormerLeaderCases.reportsNoTruncationIfTheLeaderEpochIsBelowThatOfTheCursor`, for the first case.
- **Cost:** None.
