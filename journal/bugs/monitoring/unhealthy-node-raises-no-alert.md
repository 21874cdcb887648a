# A node that failed `/health` raised no alert

- **Found by:** an independent model tester (review of the operator's tools).
- **Symptom:** A source that restarted with another `code` failed `/health`, but no alert fired. One that was cut off from the controllers raised only `EcstreamSingleCopy`, which waits 5 minutes.
- **Cause:** `EcstreamNodeFailed` uses the sinks' view, in which a source or sink that answers pings is up. No metric had a node's own health.
- **Fix:** Each scrape runs the check of `/health`, and reports it as `ecstream_healthy`. `EcstreamNodeUnhealthy` fires after a minute at 0, whatever the cause.
- **Tests:** `MonitoringServerTest.metricsReportEachCauseOfAFailedHealthCheck`, `AlertRulesTest`.
- **Cost:** A scrape waits for the main thread, for at most 1 s. The dashboard still shows such a source as up.
