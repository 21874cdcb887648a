# After the label column was renamed, late labels were never sent

- **Found by:** an independent model tester (files).
- **Symptom:** A file with the labels of sent events gave "Nothing to send".
- **Cause:** Under the earlier names the file had no label column, so it equalled the unlabelled input.
- **Fix:** A row that has a label under the current columns never matches a cursor as an unlabelled event. Skipping by keys no longer needs equal names.
- **Tests:** `SkippedRowsTest.sendsLateLabelsUnderARenamedLabelColumn`, `ProduceHistoryTest`.
- **Cost:** An unchanged file is refused without `--skip-committed` if the new label column fills rows that were sent unlabelled.
