# `run --time-column` refused a row of empty values

- **Found by:** an independent model tester (clients and files).
- **Symptom:** A spreadsheet's separator row `,,` failed with "'' is not a time". b1ccc64b read the file.
- **Cause:** [Such a row is now an event](empty-row-shifts-ids.md), and every event needed a time.
- **Fix:** The row is scored at the time of the rows above it. It has no label, so it does not train the model.
- **Test:** `RunCommandTest.scoresARowOfEmptyValuesAtTheTimeOfTheRowAbove`.
- **Cost:** None.
