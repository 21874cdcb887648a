# A quoted carriage return in the last column merged two rows

- **Found by:** an independent model tester.
- **Symptom:** `replay` refused the file of `kafka events`, because a row with `"ACME\r"` in its last column had too many fields.
- **Cause:** After a quoted carriage return, FastCSV 4.1.0 took the row's line feed for the rest of a CRLF, and dropped that field.
- **Fix:** FastCSV 4.4.1.
- **Test:** `QuotedLineBreakTest`.
- **Cost:** None is known; the speed was not measured again.
