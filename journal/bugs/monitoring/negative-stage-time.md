# Sinks logged a stack trace for a negative stage time

- **Found by:** a run of the fault matrix on 44dec60.
- **Symptom:** A warning from Micrometer on both sinks.
- **Cause:** By reading: processors' replies can precede the sink's own model, which made the stage `process` negative.
- **Fix:** e8d3ec18 had already limited the model's time to the start of decoding, without a test.
- **Test:** `TaskTimesTest`.
- **Cost:** None.
