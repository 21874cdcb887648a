# `--skip-committed` repeated rows without ids after an update of two columns

- **Found by:** an independent model tester.
- **Symptom:** One job update named the id column and renamed the stream column. The next export overlapped an input without ids, and was sent whole without a note.
- **Cause:** [That input counted as not indexed](rows-sent-without-ids-repeated.md) only for a file that was valid under its column names.
- **Fix:** It counts for each file with its features whose id column does not have the default name. No input without ids can be sent while the job names an id column, so the other names do not matter.
- **Test:** `SkippedRowsTest.repeatsNoRowWithoutIdsAfterAnUpdateOfTheIdAndStreamColumns`.
- **Cost:** Each run under a job that names its id column reads the pages of the inputs without ids.
