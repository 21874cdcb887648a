# A row of totals was read as an event

- **Found by:** an independent model tester (files).
- **Symptom:** `Total,24400,200800` was trained on, and `job init` derived a scale of 6,337 instead of 60.
- **Cause:** Only an empty id marked such a row.
- **Fix:** An id that is a caption of totals is refused. **Still open** for a file without an id column: `Total` is a valid stream name, so only a comparison of the last row with the sums of all rows can tell, and on a pipe the last row is sent before it is known to be the last. That comparison is not built.
- **Test:** `SavedFormsTest.refusesARowOfTotalsWithACaptionAsItsId`; `refusesARowOfTotalsInAFileWithoutIds` is an expected failure.
- **Cost:** A CSV cannot use these captions as ids.
