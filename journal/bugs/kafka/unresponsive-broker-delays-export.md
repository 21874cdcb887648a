# A broker that stopped answering delayed an export by up to a minute

- **Found by:** a review of [bug-one-broker-stops-connectors.md](one-broker-stops-connectors.md).
- **Symptom:** With each of three brokers paused in turn, the export resumed after 42 and 47 s, and once exited after 63 s.
- **Cause:** Kafka replaces the leader after 9 s, but each request to the paused broker waited for `request.timeout.ms`, 30 s.
- **Fix:** The default is 10 s. The same run then took 23 to 33 s, on an overloaded machine, and the export did not exit. A lower value would not cover a transaction on a slow link, which is sized for 6 s.
- **Test:** `LostMarkerCases.continuesAnExportWhoseLeaderStopsAnswering`. With its original limit of 29 s, it is an expected failure in some runs.
- **Cost:** A link that needs over 10 s for one request needs the setting in `--kafka-config`.
