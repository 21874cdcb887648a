# A single NUL in an unused column stopped a file

- **Found by:** two independent model testers (clients, and their review).
- **Symptom:** A file whose notes end in NUL, which b1ccc64b read, was refused. The advice to copy it again could not help.
- **Cause:** [The check for zeroed bytes](../storage-and-consensus/zeroed-input.md) refused every NUL, although a single one cannot hide a row.
- **Fix:** Only consecutive NULs, and one in a used column or an otherwise empty row, are refused. The message also says to remove those of the original.
- **Test:** `ExportFormsTest.readsASingleNulInAnUnusedColumn` and `refusesASingleNulInAUsedColumn`.
- **Cost:** One more search of each block. `job init` does not know the used columns yet, so it refuses no single NUL in a row with values.
