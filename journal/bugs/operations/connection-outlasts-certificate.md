# A connection outlasted its certificate and its authority

- **Found by:** an independent model tester, by reading. Reproduced at commit 205fe471: a producer kept committing after its certificate had expired, and another after its authority had left every `ca.pem`.
- **Symptom:** a leaked key could be withdrawn only by stopping the cluster.
- **Cause:** only the handshake checked a certificate. Nodes also issued session tickets, and a resumed session skips that check.
- **Fix:** after each reload of its files, a node checks the peer of every open connection on its three ports (`TlsConnectionSet`). It closes a node's if the certificate has expired, or has lacked an authority for 30 s. A client's closes up to 20 s after the expiry, or 10 to 30 s after the removal, at random. Nodes issue no tickets.
  A dialer replaces a connection whose own certificate was renewed, or whose peer's is untrusted or expires within a minute. The old connection is used until then, and drains for 2 s.
- **Rejected:** closing without a replacement. The last step of a renewal would cut all links of the cluster together. Closing without the 30 s fails too, since nodes load their files up to 5 s apart.
  gRPC's `maxConnectionAge` would end valid streams as well.
- **Test:** `ConnectionRenewalTest`, `ApiServerTest`, `MonitoringServerTest`, `CredentialReloadTest`, and `HttpAccessTest` for the tickets.
- **Cost:** an expired node certificate now stops that node's work within 10 s, instead of at its next connection. Each reconnection is a full handshake, and each connection's chain is verified once more.
  A renewal of the authority makes every client fail over once per node. The links of a node of an earlier release are closed without a replacement, so do not renew during an upgrade.

## On real processes

17 nodes with the code 8+2, a Java client at 5,000 events/s, a Python client, and 160 Java producers with their own connections. All shared 4 cores of a machine with a load average above 120,
so the usual pauses were 50 to 190 ms and P5's 50 ms could not be judged. The authority was renewed by the manual, with no delay between its last two steps. No run lost or repeated an event.

| Build, one run each | Longest acknowledgement of the 160 | Longest pause of the Java subscriber |
| --- | --- | --- |
| Clients' connections closed within 4 s | 4,437 ms | 182 ms |
| Spread over 20 s | 1,466 ms | 115 ms |
| Also, a Java client reads its files before it dials again, not after that has failed | 931 ms | 956 ms |

A client can still lose two nodes at once, and then waits for a handshake. A producer with the old files committed its last event 36 to 41 s after the last step.
- **Review:** an independent model tester saw `consume` blame the cluster when its own certificate expired. It now names the file (`WaitReasonsTest`).
  Seen once and not fixed: if an intermediate is issued again with its key and no node's certificate changes, some connections between nodes are closed at its expiry instead of replaced. They reconnected, and no result was lost.
