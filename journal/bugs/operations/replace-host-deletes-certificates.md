# A refused `replace-host` deleted certificates

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** Without `ca.key`, the command failed, and the certificates of the old host's nodes were gone.
- **Cause:** It deleted them in order to have the missing ones written.
- **Fix:** Each is replaced only after its successor has been signed.
- **Test:** `HostReplacementTest.leavesTheConfigurationUnchangedOnFailure`.
- **Cost:** None.
