# Zeroed bytes in an input were read as spaces

- **Found by:** an independent model tester (edge cases).
- **Symptom:** A preallocated partial copy gave 71 for 715, and a zeroed 4 KiB block dropped 244 of 20,000 rows, both with exit code 0.
- **Cause:** The parser trimmed every character up to U+0020 from a value.
- **Fix:** The record splitter refuses NUL anywhere in the rows of an input, also within quotes, where a zeroed block can join two rows too. The first attempt also refused result files, whose stream names may have NUL; these are exempt.
- **Test:** `SavedFormsTest.refusesZeroedBytesAfterTheRowsBeforeThem`.
- **Cost:** One more vectorized search of the text. A CSV can no longer have NUL in a text field.
