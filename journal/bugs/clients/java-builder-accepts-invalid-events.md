# `EventColumnsBuilder` changed invalid events into valid ones

- **Found by:** an independent model tester (clients).
- **Symptom:** Ids with an unpaired surrogate became `id-?`, and features moved between events whose wrong counts had the right sum.
- **Cause:** `String.getBytes` substitutes, and the columns hold only the total of the features.
- **Fix:** `addEvent` checks both before it adds anything.
- **Test:** `EventColumnsBuilderTest`.
- **Cost:** One more pass over each text.
