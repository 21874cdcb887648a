# A restored broker was reported as a former leader

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** The only broker was restored from a copy of its disk. The import stopped, but advised to stop or reconnect that broker, and did not report the truncation.
- **Cause:** [An earlier fix](former-leader-false-truncation.md) attributed every leader epoch below the cursor's to a former leader. A restore also lowers it.
- **Fix:** The message names both causes, since one broker's answer does not distinguish them.
- **Test:** `LossReporterTest`.
- **Cost:** None.
