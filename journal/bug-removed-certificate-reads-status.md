# A removed member's certificate read `/status` and `/metrics`

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** After `cluster resize --remove`, the removed source's key got 200 from every HTTP port.
- **Cause:** Only the transport checked membership.
- **Fix:** Controllers, sources and sinks treat a node that their log has removed as anonymous, for each request. A starting node admits it until it has read the log.
- **Open:** Processors admit it on both ports. They do not follow the log, and their `cluster.yaml` cannot tell a new member from a removed one. A fix needs a message with the removed ids, and storage for them. It was not attempted.
- **Test:** `HttpAccessTest`, `MonitoringServerTest`. `RaftAccessTest` and `ServerCertificateTest` restore the checks of the deleted `RaftTlsTest`, which still held.
- **Cost:** None.
