# `produce` delays a pipe's first event by 2 s if it has a text such as `Total`

- **Found by** a model that compared the documents with their earlier promises.
- **Symptom.** Without ids, the event's result came after 2.5 s, against 0.5 s for another brand. Each line of standard input is to be sent at once.
- **Cause.** [The check for leading totals](bug-later-subtotals-and-piped-totals.md) waits for the pipe's end.
- **Failed attempt.** The check stopped once its reads had waited 50 ms in total. A script then wrote a row of totals and 20,000 events in four parts, with pauses of 0 to 0.3 s, on a loaded machine.
  The totals were scored in 4 of 4 runs, against 0 of 4 with the wait of 2 s. A wrong event is worse than one delay, so the wait stays.
- **Open.** At the first line, an event of the brand `Total` and a row of totals have the same bytes. `SavedFormsTest.returnsACaptionedFirstEventOfAnIdlePipeAtOnce` is an expected failure.
