# A client stays connected to a node that it no longer trusts (open)

- **Found by:** the work on [the connections of nodes](connection-outlasts-certificate.md).
- **Symptom:** whoever has a source's or sink's key, and already has a client's connection, keeps it after the client's `ca.pem` has lost that authority.
- **Cause:** both clients verify a node only in the handshake, and read their files only when they cannot connect.
- **Attempt:** the check in the nodes ends the connections of all honest nodes, but not this one. No change of the clients was built. Each needs a periodic read of its files off the I/O thread,
  and must close its channels one node at a time, in a way that open calls take for a failover.
- **Test:** `ClientTrustTest`, an expected failure.
