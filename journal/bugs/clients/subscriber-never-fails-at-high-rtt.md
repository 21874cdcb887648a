# A distant subscriber never reported a deleted subscription

- **Found by:** an independent model tester (clients).
- **Symptom:** At a round-trip time of 70 ms, polls stayed empty after a deletion or an expiry.
- **Cause:** A rejection was final only while both calls were closed, and each was reopened at once.
- **Fix:** A rejection holds until that sink responds.
- **Test:** A trace in `subscriber-traces.txt`.
- **Cost:** None.
