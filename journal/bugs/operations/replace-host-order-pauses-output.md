# The steps of `replace-host` stopped the output for a sink's restart

- **Found by:** an independent model tester.
- **Cause:** The command told the operator to give clients the new address last. Running subscribers learn it only from a restarted sink, which was the only one that they knew.
- **Fix:** That step precedes the restarts.
- **Test:** `ReplaceHostCommandTest`.
