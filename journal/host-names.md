# Every address is dialed, and the last ones outlast DNS

**Problem.** Nodes looked a name up at each reconnection, and dialed its first address only. Without DNS, a pause of each source in turn stopped the cluster.
A new channel of either client had no addresses.

| Option | Result |
| --- | --- |
| The JDK's `networkaddress.cache.stale.ttl` | Not built. The thread that refreshes a name still blocks, nothing is logged, and it is one setting for an application's whole JVM |
| `HostResolver`, for nodes and the Java client | Chosen. Callers share one lookup per name, and get the last addresses once it has failed or taken 100 ms |
| Python: always resolve in the client | Not built. It would replace gRPC's working resolver, and block a caller at the first lookup |
| Python: list the last addresses in the target, only while lookups fail | Chosen. A channel returns to the name at its first failure after the outage |

Java cannot tell a deleted name from a failed server. So a client uses the last addresses only with a cluster id, since another cluster may have taken them.
Nodes always compare ids in their handshake.

## The JDK's cache remains

The Java client's resolver removes gRPC's cache, which halves the time for which an application dials a former address, from 60 s to 30 s.
The rest is the JDK's cache. It has one setting, which is read at the first lookup, and `InetAddress` has no uncached call. The client targets Java 17, which
cannot call `getaddrinfo` without native code. Netty's DNS client has its own cache, but ignores `nsswitch.conf` and the JVM's resolver providers, so names would resolve
differently than in the rest of the application. `ChangedAddressTest` shows that the documented option suffices.

**Cost.** The Java client no longer connects through the proxy of `https.proxyHost`, which gRPC's resolver detected. The Python client never did.

## The launcher's queries

`cluster status`, `start` and `resize` query the HTTP ports with `HttpURLConnection`, which dials the first address only, and `stop` probed only that one. It could therefore report
a running node as stopped. The launcher now probes each address of a name that has several, and queries the first that accepts (`HostAddresses`, `SecondAddressTest`).
Without TLS, the URL has that address. With TLS it keeps the name, so that the JDK verifies it, and a socket factory dials the address.
An HTTP library that does this by itself would be a new dependency on every node's class path, for one loop.
