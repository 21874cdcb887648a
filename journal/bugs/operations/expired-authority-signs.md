# The renewal of an expired certificate succeeded without effect

- **Found by:** an independent model tester (operator's tools), as a lead.
- **Symptom:** After the expiry, `cluster certificates` renewed a node's certificate and exited 0. The node still refused to start, because `ca.pem` had expired at the same time.
- **Cause:** The signing did not check the authority's validity period, and the documented steps did not cover the authority.
- **Fix:** The command refuses, and names the steps that replace all files. In a run whose certificates expired under load, open connections continued, new processes named the expiry, and every event had one result after those steps.
- **Test:** `CertificateValidityTest.anExpiredAuthoritySignsNoCertificate`.
- **Cost:** None. Nothing warns before the expiry.
