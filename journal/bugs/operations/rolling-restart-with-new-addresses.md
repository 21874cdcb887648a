# A rolling restart stopped the output if processors got new IP addresses

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** Each processor of a 2+1 group returned under its host name with a new IP address, as a container does. With `cluster status --wait` after each step, the output paused for 12 to 20 s.
- **Cause:** The JDK caches an address for 30 s, so sources and sinks dialed the old one. The command, a new JVM, reached the processor, whose `/health` needs no connection. The next restart then exceeded r.
- **Fix:** Nodes cache addresses and failed lookups for 1 s. The wait also lasts until each sink reports each processor as up.
- **Test:** `NodeMainTest.aNodeDialsTheNewAddressOfAHostName`, `ExternalNodesTest.theWaitIncludesTheConnectionsFromTheSinksToAProcessor`.
- **Cost:** A node looks up each unconnected peer's name once per second. The wait reads each sink's `/status`; it does not see the sources' connections.
