# `job init` read a row of totals, and `produce` sent one whose caption was not the first field

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by:** an independent model tester (review of the file commands).
- **Symptom:** In a file without ids, `job init` derived its scales from the totals, or reported a third label value. `,Total,600,1200` was an event.
- **Cause:** [The check](totals-row.md) was part of the event reader, which `job init` does not use, and read only the first field.
- **Fix:** Each block collects its own sums, so both readers use one finder. The caption may be in any field.
- **Also fixed:** A stream or category named `Total` was refused when an indicator, or a signed value, equalled its column's sum by chance. Categories no longer count.
  Once a caption has occurred in an event, only a sum beyond the range of its column counts.
- **Rejected:** Requiring no caption refuses ordinary files: the third row of 1, 2, 3 is the sum of the others.
- **Tests:** `JobCommandTest.refusesARowOfTotalsInAFileWithoutIds`, `SavedFormsTest.refusesARowOfTotalsWhoseCaptionIsInALaterField` and `readsARecurringCaptionBesideValuesThatEqualTheSumsByChance`.
- **Cost:** Without an id column, one match per text field.
