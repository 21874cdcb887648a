# A cut last value was sent without a note

- **Found by:** an independent model tester (files).
- **Symptom:** A copy that ended in `71` of `715` was committed silently.
- **Cause:** Such a file has the bytes of a complete one, so no check can refuse only the cut file.
- **Fix:** The row is still sent, and a note names its line.
- **Tests:** `ProduceCommandTest.sendsTheUnterminatedLineOfAClosedFile`.
- **Cost:** A note for each file without a final line break.
