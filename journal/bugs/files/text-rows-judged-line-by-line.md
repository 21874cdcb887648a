# One space disabled the row checks of a text job, and titles were refused

- **Found by:** an independent model tester.
- **Symptom:** With rows such as `A1,carrier1, city1`, `produce` exited 0 without the 90 rows above the header, or the 30 between two stray quotes. The title `Period,2024-01-01,2024-03-31,,` and a quoted letter were refused, also by `replay`.
- **Cause:** Each line was judged alone: any text made it a row, and any space after a delimiter made it prose.
- **Fix:** `TextRowCheck` compares a line of text with the file. Above the header, it must have a value wherever the first row does, or be one of more than 3. Within quotes, most lines must be valid rows. Prose needs a space after every delimiter, in a file whose rows have none. A committed row is exempt from the rule for quotes.
- **Rejected:** Counting text only for a job without numeric columns, which loses rows whose numbers are missing. Exempting the lines above the header in a resumed file, which loses rows that are added there later.
- **Test:** `TextJobTest`.
- **Cost:** Some inputs have two valid readings. A title as full as the first row is refused, and so is `1,UA,"Dock 4` followed by `open Mon,Tue,Wed"`. Up to 3 rows of text above the header, or any number with fewer than three values, are skipped if each lacks a value that the first row has. Enclosed rows are read as prose if they are the first with a space after every delimiter.
