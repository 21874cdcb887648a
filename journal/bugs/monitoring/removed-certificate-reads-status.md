# A removed member's certificate read `/status` and `/metrics`

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After `cluster resize --remove`, the removed source's key got 200 from every HTTP port.
- **Cause:** Only the transport checked membership.
- **Fix:** Controllers, sources and sinks treat a node that their log has removed as anonymous, for each request. A starting node admits it until it has read the log.
  Sources and sinks repeat the removed ids to the processors, which do the same and ignore those nodes' messages. A notice expires, since a restore can undo a removal.
- **Rejected:** A list of admitted nodes. A restarted processor whose `cluster.yaml` has only replaced members would refuse every node.
- **Test:** `HttpAccessTest`, `ProcessorRoleTest`, `MonitoringServerTest`. `RaftAccessTest` and `ServerCertificateTest` restore the checks of the deleted `RaftTlsTest`, which still held.
- **Cost:** After a removal, one message per 2 s from each source and sink to each processor.
