# `produce` sent the new rows of a known file with an earlier label column

- **Found by** an independent model tester of the file commands.
- **Symptom.** After a job update moved `columns.label`, all later rows trained on the old column.
- **Cause.** The columns that matched the cursor were also used for sending.
- **Fix.** They only verify the committed rows. The file is then read again with the current columns, which the next cursor covers. A pipe cannot be read twice, so its later rows are refused until `--skip-committed`. Respelled label values still need a new file, and a note says so.
- **Tests.** `ProduceAfterJobUpdateTest.sendsTheLaterRowsOfAFileWithTheCurrentIdAndLabelColumns`. `resumesAPipeAfterTheIdAndLabelColumnsChange` expected the wrong behaviour, and now checks ids and labels.
- **Cost.** One more read of the committed rows, once.
