# `cluster certificates` overwrote the key of the authority

- **Found by:** an independent model tester (recovery).
- **Symptom:** After `rm tls/*.pem` the command exited 0, and the only `ca.key` was replaced.
- **Cause:** A missing `ca.pem` counted as "no authority yet".
- **Fix:** An authority is created only in a directory that has no `.key` and no `.pem` file.
- **Test:** `CertificateGeneratorTest.keepsTheKeyOfAnAuthorityWhoseCertificateIsMissing` and `createsNoSecondAuthorityBesideCertificatesOfTheFirst`.
- **Cost:** None.
