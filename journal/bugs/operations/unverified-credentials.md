# A key of another certificate and an expired chain were accepted

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** `cluster certificates` signed with the `ca.key` of a withdrawn authority and exited 0. A node ran, and failed its handshakes, with the key of another certificate, or with an expired certificate whose file also had a current issuer.
- **Cause:** No key was compared with its certificate. The rule that one valid certificate in `ca.pem` suffices was also applied to a chain.
- **Fix:** The signing and a node's start verify the key. Nodes and the Java client check the validity period of a chain's first certificate.
- **Tests:** `CertificateGeneratorTest.refusesToSignWithTheKeyOfAnotherAuthority`, `CertificateValidityTest`.
- **Cost:** One signature and its verification at the start of a node with TLS.
