# `replace-host` with an invalid name overwrote certificates

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** The command refused `new_host`, but had replaced the certificates and keys of the old host's nodes with ones for that name.
- **Cause:** The configuration was validated when it was written, which is the last step.
- **Fix:** It is validated before the first certificate is issued.
- **Test:** `HostReplacementTest.keepsTheCertificatesIfTheNewHostIsInvalid`.
- **Cost:** None.
