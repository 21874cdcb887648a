# A repair repeated large fetches at a fixed interval

- **Found by:** a model's reading of the journal.
- **Symptom:** On a slow link, a sink requested the same 1 MiB ten times a second from every node.
- **Cause:** The fetch timeouts of results and payload were constants.
- **Fix:** `FetchTimeout` doubles per retry, up to 3.2 s, and follows the duration of the last transfer. The arrival of a payload record restarts the timeout of the other requests.
- **Test:** `RepairProgressTest.repeatsNoFetchOfResultsOnASlowLinkBeforeItsTimeout`.
- **Cost:** After a long partition, a repair can resume up to 3.2 s late.
