# Clients kept dead connections

- **Found by:** an independent model tester of the core.
- **Symptom:** Without TLS, a Java producer and subscriber did not use a node again whose machine had hung and was then reset, so the next failure stopped them. After a partition of 145 s, Java's administrative calls and Python's commits timed out beside a healthy sink.
- **Cause:** The hung machine's kernel accepted the new connection, which then waited for the HTTP/2 handshake with nothing to send. Unary calls never replaced a connection, and so waited for TCP's backoff.
- **Fix:** Both clients enable gRPC's keepalive, which closes a connection after 20 s of silence. The nodes already permitted it.
- **Test:** `SilentConnectionTest`, `test_a_silent_connection_is_closed`.
- **Cost:** One ping per 10 s on an idle connection. A node that returns can stay unused for up to 20 s.
