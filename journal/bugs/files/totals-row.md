# A row of totals was read as an event

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by:** an independent model tester (files).
- **Symptom:** `Total,24400,200800` was trained on, and `job init` derived a scale of 6,337 instead of 60.
- **Cause:** Only an empty id marked such a row.
- **Fix:** An id that is a caption of totals is refused. Without an id column, `Total` is a valid stream name, so a row with such a field is refused only if most of its nonzero numeric features are the sums of the earlier rows.
- **Test:** `SavedFormsTest.refusesARowOfTotalsWithACaptionAsItsId`, `refusesARowOfTotalsInAFileWithoutIds`, `readsAStreamNamedTotal`.
- **Cost:** A CSV cannot use these captions as ids. Without an id column, one match per text field and one addition per value.
