# `replace-host` was impossible with the user's own authority

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** The command demanded `ca.key`, even after the authority had issued the moved nodes' certificates for the new host.
- **Cause:** It always signed new certificates for the moved nodes.
- **Fix:** Without `ca.key`, it keeps a certificate that has the new host. The refusal names the certificates to issue, and their hosts.
- **Test:** `HostReplacementTest.needsNoAuthorityKeyIfTheCertificatesHaveTheNewHost`.
- **Cost:** None.
