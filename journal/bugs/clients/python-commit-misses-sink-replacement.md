# A Python subscriber could not commit after its sinks were replaced

- **Found by:** an independent model tester (clients).
- **Symptom:** The sink pair was replaced between a `poll` and its `commit`. The commit raised `UnknownOutcomeError` after its timeout, on a healthy cluster. No result was lost.
- **Cause:** Only `poll` read the [watcher's](python-idle-clients-miss-resize.md) list of sinks.
- **Fix:** A commit also calls the sinks that the watcher has learned, as in Java. It does not add configured addresses, because a subscriber of several pairs has dropped those of proxies.
- **Test:** `test_commits_without_a_poll_after_a_replacement_of_the_pair`.
- **Cost:** None.
