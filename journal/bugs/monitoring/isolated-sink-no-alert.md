# No critical alert fired while the only sink was cut off

- **Found by:** an independent model tester (operator's tools).
- **Symptom:** The output had stopped for 90 s, and only a warning fired.
- **Cause:** A sink without controllers sees no commits, so it reported no pending event and hid the figures of other sinks.
- **Fix:** The availability rules ignore a source or sink whose `ecstream_controllers_reachable` is 0.
- **Test:** `AlertRulesTest`.
- **Cost:** Without a quorum, `EcstreamSinksDown` and `EcstreamSourcesDown` fire too.
