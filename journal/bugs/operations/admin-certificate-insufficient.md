# Commands failed with only the `admin` certificate

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** `subscription list`, `produce` and `consume` failed for lack of `client.pem` on a machine with the documented files of an operator.
- **Cause:** They always named the `client` files.
- **Fix:** They use `admin` where only its key is readable.
- **Test:** `ClientConfigsTest`.
- **Cost:** None.
