# The log accepted a record that its holders may have deleted

- **Found by:** an independent model tester, by reading. No source proposes its records out of order today.
- **Symptom:** In a unit test, record 3 of a source was ordered after record 5. Record 5's commit had allowed both holders to delete it.
- **Cause:** Only the proposer checked the order. The commit also lowered the source's next index, which made other obsolete records valid again.
- **Fix:** From cluster version 6 on, the log refuses the requests of an obsolete record, so their producers repeat them.
- **Test:** `DelayedCommandTest.recordIsRefusedAfterALaterOneOfItsSource`.
