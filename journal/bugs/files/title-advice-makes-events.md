# The advice for a title that resembles an event made it one

- **Found by:** an independent model tester (review of the clients).
- **Symptom:** A file with the rows `min,,0.5,x` and `max,,1.5,y` above its header was refused with "move the header to the top". After that, both were scored. For a correctly quoted text whose lines resemble rows, the only advice was to correct the quotes.
- **Cause:** Both files are ambiguous, but each message had the remedy for only one reading.
- **Fix:** The messages also say to remove the title, or the line breaks of the text.
- **Test:** `ExportFormsTest.namesTheRemedy*`.
- **Cost:** None.
