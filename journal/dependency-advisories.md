# Advisories of Netty

Ratis 3.3.1, the newest release, depends on `ratis-thirdparty-misc` 1.1.0, which bundles Netty 4.1.136 under another
package name. Netty 4.1.137 fixed seven advisories and 4.1.138 fixed 23, five of them in HTTP/2. These counts are from
Apache Pulsar's pull requests 26301 and 26515; the advisories themselves were not available.

| Advisory | On the Raft port of 0.3.0 |
| --- | --- |
| GHSA-p85m-gvr3-788c: the OpenSSL client skips the host name check on Java 25 | Not reached: `RaftTlsTest` refuses a wrong host name with the old jar too |
| The two on SNI routing | No port routes by SNI |
| HTTP/2 | Assumed reachable: under TLS by any holder of a certificate, in plaintext by anyone |

| Option | Outcome |
| --- | --- |
| Argue each advisory away | Needs their texts, and again for every later one |
| Relocate Ratis onto our own Netty | A shading step, and Ratis would run on a Netty and a gRPC that it was not built for |
| **Manage `ratis-thirdparty-misc` to 1.1.2** (chosen) | Netty 4.1.141 and gRPC 1.82.4, with the same protobuf 3.25.9 |

Our own Netty, 4.2.21, already had those fixes (4.2.17 and 4.2.18). It and gRPC were moved to their newest releases,
4.2.22 and 1.86.0, whose release notes were not available. Remove the managed version once Ratis asks for 1.1.2 or newer.

Raft has since moved to the project's own transport ([commit-cost.md](commit-cost.md)), so the bundled Netty no longer
runs, and `RaftTlsTest` is gone with its port.
