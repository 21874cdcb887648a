# Subtotals, and a row of totals above the events, were sent as events

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by:** an independent model tester (second review of the file commands).
- **Symptom:** In a file without ids, `north Total`, `south Total` and `Grand Total` were scored, and `job init` derived a scale of 3,999 for values up to 900. So was `Total` directly below the header.
- **Cause:** [The check](totals-row-missed.md) knew no caption with a group's name, included subtotals in the sums, and compared a row only with the rows above it.
- **Fix:** A caption may have a group's name, and the sums are also compared without the captioned rows. If only the first row has a caption, it is compared with all later rows before any is sent.
- **Tests:** `SavedFormsTest.refusesTheSubtotalsOfAGroup`, `refusesAGrandTotalThatOmitsEarlierSubtotals`, `refusesARowOfTotalsAboveTheEventsBeforeItReturnsAny`, and `JobCommandTest.refusesARowOfTotalsAboveTheEvents`.
- **Cost:** A file without ids whose first row has a caption is read twice. [A later fix](later-subtotals-and-piped-totals.md) covers pipes and the other groups.
