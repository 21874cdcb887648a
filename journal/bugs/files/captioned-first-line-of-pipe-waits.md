# `produce` delays a pipe's first event by 2 s if it has a text such as `Total`

> Superseded by [Rows of totals](../../totals-rows.md).

- **Found by** a model that compared the documents with their earlier promises.
- **Symptom.** Without ids, the event's result came after 2.5 s, against 0.5 s for another brand. Each line of standard input is to be sent at once.
- **Cause.** [The check for leading totals](later-subtotals-and-piped-totals.md) waits for the pipe's end.
- **Failed attempt.** The check stopped once its reads had waited 50 ms in total. A script then wrote a row of totals and 20,000 events in four parts, with pauses of 0 to 0.3 s, on a loaded machine.
  The totals were scored in 4 of 4 runs, against 0 of 4 with the wait of 2 s. A wrong event is worse than one delay, so the wait stays.
- **Partial fix.** The wait ends as soon as no continuation of the pipe could make the row a total: at once if its numbers are all 0 or missing, and when a second event with a caption arrives.
  `SavedFormsTest.awaitsNoEndOfAPipeWhoseFirstRowCannotBeATotal` shows it. It costs nothing.
- **No fix is possible for the rest.** Any other rows that have arrived can be continued by one or two rows with the difference to the first row's numbers, which may be negative, and then by the end. That input is refused today with nothing sent.
  They can also be continued so that the first row is an event. So a reader that sends that row at once scores a row of totals. `SavedFormsTest.returnsACaptionedFirstEventOfAnIdlePipeAtOnce` is an expected failure.
  Likewise a row `,,` without an id waits for the next row: sending it at once scores the padding at the end of an export, and skipping it loses an event.
