# An empty `.pem` file gave misleading advice

- **Found by** an independent model tester, as a lead.
- **Symptom.** With an empty `ca.pem`, `produce` waited 30 s and advised checking that the cluster runs. With an empty `client.pem`, its error named no file.
  `cluster certificates` kept an empty `client.pem` with exit code 0, and advised copying a node's empty file from the directory that it was in.
- **Cause.** The JDK parses an empty file as no certificates, without an error. The generator tested only whether a file exists.
- **Fix.** The Java client refuses a file without a certificate, by its name. The generator counts an empty file as missing, so it issues that certificate again, and still never replaces an authority.
- **Tests.** `ClientTlsTest.namesAnEmptyCertificateFile`, `CertificateGeneratorTest.replacesAnEmptyCertificateFile` and `keepsTheKeyOfAnAuthorityWithAnEmptyCertificateFile`.
- **Cost.** None.
