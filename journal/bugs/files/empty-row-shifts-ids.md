# A row of empty values shifted the ids of later rows

- **Found by:** an independent model tester (files).
- **Symptom:** pandas writes a row of NaN as `,`. Without an id column it got no result, and every later result had the index of the preceding row.
- **Cause:** Such rows were skipped, as the trailing rows of spreadsheets must be.
- **Fix:** Without an id column, the splitter counts them, and makes them events once a nonempty row follows. Blocks keep their size, so the events equal those of the file with `NA`. Empty rows at the very end stay skipped: pandas and a spreadsheet write the same bytes there, and no other id depends on them.
- **Test:** `SavedFormsTest.readsEmptyRowsAsEventsIfTheIdsAreRowIndexes`.
- **Cost:** A file with such rows that an earlier release has sent has other events now. [Its cursor tells how to read it](earlier-empty-rows-not-resumed.md).
