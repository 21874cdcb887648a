# A file without ids whose unused columns had exchanged their values was not sent

- **Found by:** an independent model tester (files).
- **Symptom:** A file of return trips, with the values of `origin` and `destination` exchanged, gave "Nothing to send".
- **Cause:** The hashes of the unused columns were compared without their names, so the exchange looked like a reordering.
- **Fix:** 20 bits of each stored hash cover the column's name. A name that both inputs have must have the same values; only the other columns can match as renamed.
- **Test:** `SkippedRowsTest.refusesAFileWithoutIdsWhoseUnusedColumnsHaveExchangedTheirValues`.
- **Cost:** 44 bits remain for a column's values. The columns from the 127th on still share one hash.
