# No critical alert fired while no source could commit

- **Found by:** an independent model tester (the operator's tools).
- **Symptom:** One of two hosts with a source and a sink each was down. No event was acknowledged, and no critical alert fired in 55 s.
- **Cause:** `EcstreamSourcesDown` counted every source that reached the controllers. The remaining one had no other host for a second copy. `EcstreamEventsRefused` needs 3 minutes of refusals, and in one of two runs none was counted.
- **Fix:** The rule counts only sources that pass `/health`, which covers every reason why a source cannot commit.
- **Test:** `AlertRulesTest.sourcesCountAsDownOnlyIfNoneIsHealthy`.
- **Cost:** The alert also fires if every source fails `/health` for a configuration that differs from the other nodes'.
