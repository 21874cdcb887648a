# A stray quote swallowed rows whose ids have no digit

- **Found by:** an independent model tester (files).
- **Symptom:** With ids such as `BKAACA`, 50 of 100 rows became part of one remark, with exit code 0.
- **Cause:** A line within quotes counted as a row only if its id had a digit and it had three values.
- **Fix:** It also counts if the job would accept it: an id, a valid label, and numbers in the numeric columns. The field count alone was rejected, since it refuses ordinary multi-line remarks with commas.
- **Test:** `SavedFormsTest.refusesAStrayQuoteAroundRowsWhoseIdsHaveNoDigit` and `refusesARowAboveTheHeaderWhoseIdHasNoDigit`.
- **Cost:** A quoted field is refused if two of its lines are valid events.
