# A Python subscriber with short polls kept dead connections

- **Found by:** an independent model tester (clients), who reviewed [the fix for slow links](python-keepalive-slow-link.md).
- **Symptom:** After a firewall dropped the open connections, a program that calls `poll(0)` once a second got results after 101 s, against 11 s before that fix.
- **Cause:** Streams had lost their keepalive. Their own timeout of 2 s runs on a clock that advances by at most 20 ms between two polls.
- **Fix:** Every connection sends pings again. On that of a stream, only TCP must acknowledge them, within 10 s (`TCP_USER_TIMEOUT`), and no response delays that. The same program now waits 12 s.
- **Rejected:** Counting the time between polls, because a long pause of the program would then raise the timeout of its calls.
- **Test:** `test_the_connection_of_a_stream_is_closed_if_its_packets_are_dropped`.
- **Cost:** At most one ping per 10 s and connection. Behind a proxy that acknowledges the pings, or without `TCP_USER_TIMEOUT`, only the timeout of 2 s applies.
