# Without file descriptors, intact data was reported as lost

- **Found by:** an independent model tester.
- **Symptom:** With `ulimit -n 1024` and idle connections to the HTTP ports of both holders, subscribers got `DATA_LOSS`. `cluster skip-lost` then discarded 6,500 acknowledged events whose two copies were intact.
- **Cause:** The [earlier fix](backlog-exhausts-descriptors.md) closes idle segments. A failure to open one again counted as a failed read, and so as damage. Nothing limited the connections to the HTTP port, or the unfinished handshakes of peers.
- **Fix:** A node that cannot reopen a segment exits, as it does for a deleted one. Each of the two ports keeps a sixteenth of the descriptors, from 64 to 1,024, and closes its oldest connection beyond that.
- **Tests:** `FileDiskDescriptorTest.aFailureToOpenAFileAgainIsNotReportedAsAFailedRead`, `MonitoringServerTest.closesTheOldestOfTooManyIdleConnectionsAndStillAnswers`.
- **Not chosen:** waiting for a descriptor. Java reports that failure only as a text, and a dying disk would wait forever.
