# A commit without a token moved a re-created subscription

- **Found by:** a model's review of this journal.
- **Symptom:** A client of 0.3.0 that failed over continued on the new subscription of the same name, and released its unread results ([stale-commands.md](../../stale-commands.md)).
- **Cause:** On a connection that had not opened the subscription, the sink assumed the current token.
- **Fix:** The sink refuses such a commit or continuation, unless the subscription has the token 0, which only the first of a name can have.
- **Test:** `StaleCallTest`.
- **Cost:** A subscriber of 0.3.0 cannot change sinks on a subscription that was created at run time. A gRPC client that only commits must send the token.
