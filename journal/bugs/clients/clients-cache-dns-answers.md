# Clients dialed a node's former IP address for 30 s

> Superseded by [Every address is dialed, and the last ones outlast DNS](../../host-names.md).

- **Found by:** reading the fix of the [same mistake in nodes](../operations/rolling-restart-with-new-addresses.md).
- **Symptom:** A node returned under its host name with a new IP address. Commands and both clients kept dialing the old one, so they stalled if the other node of its role failed meanwhile.
- **Cause:** The JDK caches an answer for 30 s, gRPC for Java for another 30 s, and gRPC for Python resolves a name at most once in 30 s.
- **Fix:** Every command, and so each connector, sets the JDK's cache to 1 s and disables gRPC's. The Python client resolves a name again after 0.5 s.
- **Tests:** `ChangedAddressTest`, `test_changed_address.py`.
- **Cost:** One or two lookups per second for each unreachable node.
- **Open:** The Java library in an application's JVM (`ChangedAddressTest.anApplicationDialsTheNewAddress`). No fix was tried. The JDK's cache has one setting for the whole JVM, which is read at the first lookup, and `InetAddress` has no uncached lookup.
