# Python's keepalive stopped a subscriber on a slow link

- **Found by:** an independent model tester who reviewed [the fix of dead connections](silent-client-connection.md).
- **Symptom:** Through a TCP proxy at 60 kB/s, a Python subscriber got no result of a backlog in 75 s, against 60,000 before that fix.
- **Cause:** gRPC's `ping_timeout_ms` expires even while data arrives. The acknowledgement was queued behind a response that took over 10 s, so every connection was closed within its first response. Java's keepalive counts any data.
- **Fix:** Unary calls have a connection of their own, and only that has the keepalive. Streams already replace their connections, and now close that one too.
- **Test:** `test_a_silent_connection_is_closed`.
- **Cost:** One more connection to each node at which a Python producer or subscriber makes unary calls.
