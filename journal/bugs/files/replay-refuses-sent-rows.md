# `replay` refused rows that have results

- **Found by:** an independent model tester (second review of the file commands).
- **Symptom:** `produce` resumed a file whose new id column was empty in the committed rows, or whose row of totals an earlier release had sent. `replay` refused the same file, and removing the row left its result without an event.
- **Cause:** `replay` applied the rules for sending, except before a restart of `--input-epoch`.
- **Fix:** It reads every row as a committed one. A row that was not sent is reported as an event without a result.
- **Test:** `ReplayCommandTest.acceptsRowsThatHaveResultsAlthoughProduceWouldNotSendThem`.
- **Cost:** None.
