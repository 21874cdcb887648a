# A closed Python `AdminClient` connected again

- **Found by:** an independent model tester (clients).
- **Symptom:** A first call after `close` succeeded. Its connection stayed open, so every client of a later fork failed.
- **Cause:** Since [unary calls have their own connection](python-keepalive-slow-link.md), its channel was created at the first call.
- **Fix:** It is created with the node's other channel, so `close` closes it. A channel connects only when it is used.
- **Test:** `test_a_closed_admin_client_does_not_connect`.
- **Cost:** None.
