# Empty rows above an invalid or blank line were sent as events

- **Found by** an independent model tester (review of the file commands).
- **Symptom.** Without ids, a row `,,` above a refused `Total` was committed. Once the total was removed, as advised, the file was refused for having too few events.
  The same happened if a growing file ended inside a repeated header. Trailing empty rows were also scored if a line with `""` or a no-break space followed them.
- **Cause.** [An empty row is an event](empty-row-shifts-ids.md) if an event follows it, but the splitter took any later text for one.
- **Fix.** The reader returns empty rows only once the next row is known to be valid, and `produce` withholds them together with an unterminated last line. The splitter uses the parser's definition of a blank line.
- **Tests.** `ExportFormsTest.returnsNoEmptyRowDirectlyBeforeAnInvalidOne` and `skipsTheEmptyRowsBeforeABlankLastLine`; `InputIdentityTest.withholdsTheEmptyRowsBeforeALineThatMayBecomeAHeader`.
- **Cost.** Up to 64 MiB for consecutive empty rows. Of a longer run, the first rows are sent before the check. A pipe waits no longer than before, since the splitter already held these rows until the next one arrived.
