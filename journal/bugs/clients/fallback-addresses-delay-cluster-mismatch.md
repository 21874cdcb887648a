# A Python producer reported another cluster only at its timeout

- **Found by:** an independent model tester (clients), from a lead of the author of the [fix that caused it](clients-miss-restored-nodes.md).
- **Symptom:** A producer followed the removal of a source, and another cluster then took the remaining addresses. `send` failed at its timeout instead of at once.
- **Cause:** A mismatch was final only once every dialed node had answered with one. Those now included the removed source, which never answers.
- **Fix:** Only the sources of the last list count, as in Java.
- **Test:** `test_a_removed_source_does_not_delay_the_report_of_another_cluster`.
- **Cost:** None.
