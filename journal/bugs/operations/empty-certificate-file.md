# An empty `.pem` file gave misleading advice

- **Found by** an independent model tester, as a lead.
- **Symptom.** With an empty `ca.pem`, `produce` waited 30 s and advised checking that the cluster runs. With an empty `client.pem`, its error named no file.
  `cluster certificates` kept an empty `client.pem` with exit code 0, and advised copying a node's empty file from the directory that it was in.
  An empty `client.pem` or `client.key` aborted a Python process inside gRPC, which reported any other damaged file as an outage.
- **Cause.** The JDK parses an empty file as no certificates, without an error. The generator tested only whether a file exists.
- **Fix.** The Java client refuses a file without a certificate, by its name. The generator counts an empty file as missing, so it issues that certificate again, and still never replaces an authority.
  The Python client parses its files with the `ssl` module first.
- **Tests.** `test_names_an_empty_or_truncated_tls_file`, `ClientTlsTest.namesAnEmptyCertificateFile`, `CertificateGeneratorTest.replacesAnEmptyCertificateFile` and `keepsTheKeyOfAnAuthorityWithAnEmptyCertificateFile`.
- **Cost.** None.
