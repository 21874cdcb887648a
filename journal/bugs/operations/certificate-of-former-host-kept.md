# `cluster certificates` kept the certificate of a node's former host

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** A processor group was removed, and later added with the same ids on another host, by the documented steps. The command exited 0, but no source or sink accepted the
  new processors. The output stopped once the other group was removed.
- **Cause:** A certificate was written only if its file was missing. `cluster init` in a directory whose `cluster.yaml` was deleted had the same fault.
- **Fix:** A node's certificate is also replaced if its subject alternative names lack one of the node's hosts. Wildcards of another authority count.
- **Test:** `CertificateGeneratorTest.replacesOnlyACertificateThatLacksTheHostOfItsNode`.
- **Cost:** `certificates`, `resize` and `replace-host` parse every node's certificate, and fail on an unreadable one.
