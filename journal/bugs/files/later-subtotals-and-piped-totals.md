# Subtotals of a later group, and the leading totals of a pipe, were sent as events

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by** a model that read this journal: [an earlier fix](subtotals-and-leading-totals.md) left both.
- **Symptom.** Without ids, once the refused `north Total` was removed, `south Total` was scored. So was `Total` directly below the header of a pipe.
- **Cause.** A captioned row was compared only with the sums from the first row on, and only a regular file was read ahead.
- **Fix for subtotals.** The row is also compared with each group above it: the consecutive rows with the same or a blank text in some column.
  A caption that names the group, or is `Subtotal`, needs only equal sums. Any other needs two rows, and sums beyond the range of their columns.
- **Failed attempt.** That alone refused 94 of 4,800 random files with a brand `Total` or `Colgate Total`, against 58 before. A match with a group now does not count if an event of the same block has its caption, which gives 59.
  All 59 are among the 2,400 files whose values are the integers 1 to 5.
- **Fix for a pipe.** If its first row has a caption, the reader waits up to 2 s for the end, and buffers up to 64 MiB. A longer pipe sends the row, and then fails at its end and names the event.
- **Tests.** `SavedFormsTest`, from `refusesTheSubtotalsOfALaterGroup` to `reportsARowOfTotalsAboveTheEventsOfASlowPipeAtItsEnd`. `refusesAGrandTotalThatOmitsEarlierSubtotals` has new rows, since its first subtotal is now refused.
- **Cost.** That wait, once. Without ids, a hash of each field and a copy of the sums per row: `job init` on 336,776 flights took 5.9 and 4.8 s of CPU, against 5.1 and 4.7 s.
- **Open.** A pipe may never end, so its first event cannot wait for the proof. A small subtotal with the bare caption `Total` has the same bytes as an event of that brand. Both are expected failures in `SavedFormsTest`.
