# An export of an expired subscription retried for ever

- **Found by:** an independent model tester (Kafka).
- **Symptom:** It reported fencing about 200 times in 75 s, and never the expiry.
- **Cause:** Every `OffsetReleasedException` counted as a takeover, and the next run did not check for expiry.
- **Fix:** Each run refuses an expired subscription, and names the remedy.
- **Test:** `ExportSafetyCases.failsIfItsSubscriptionHasExpired`.
- **Cost:** None.
