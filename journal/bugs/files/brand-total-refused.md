# An ordinary file with the brand `Total` was refused

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by** an independent model tester (third review of the file commands).
- **Symptom.** Without ids, `Total,3,4` after `BP,1,2` and `Shell,2,2` was refused as totals, although 100 later events had that brand. b1ccc64b sent the file.
- **Cause.** Later events with the same caption refuted only [a match with a group](later-subtotals-and-piped-totals.md), not one with the sums from the first row on.
- **Fix.** They refute both, unless a value of the row exceeds those of its block's uncaptioned rows. A row with the sums since the previous caption is no such event.
- **Tests.** `SavedFormsTest.readsARowWithTheSumsOfTheFirstRowsIfALaterEventHasItsCaption`, and the next one.
- **Cost.** Without ids, one more addition and comparison per value.
- **Open.** The row is still refused if no event of its block has that caption, as with a rare brand or a slow pipe. Subtotals can have the same bytes, and sending those would give a wrong result. An id column avoids the check. This is an expected failure in `SavedFormsTest`.
