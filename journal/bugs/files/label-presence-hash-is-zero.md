# Filled labels were dropped if only the first row had had one

- **Found by:** seed 4 of `ProduceHistoryTest`.
- **Symptom:** `--skip-committed` skipped newly labelled rows by count, and exited 0.
- **Cause:** The hash of the presence of labels starts at 1. A first label makes it 0, where unlabelled rows leave it, and 0 also meant "unknown".
- **Fix:** Only the format version of the cursor says whether the hash is known. Stored hashes are unchanged.
- **Tests:** `SkippedRowsTest.sendsTheLabelsThatAreFilledInAfterOnlyTheFirstRowHadOne`.
- **Cost:** None.
