# A paused broker stopped the join for two minutes

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** With each of three brokers paused in turn, the join resumed after 124 and 108 s, and once [exited](join-exits-on-failed-commit.md).
- **Cause:** The clients of Kafka Streams kept `request.timeout.ms` of 30 s, and several requests time out in series.
- **Fix:** They get [the export's default](unresponsive-broker-delays-export.md) of 10 s. The same run took 38, 47 and 85 s. Both runs were on an overloaded machine.
- **Test:** `JoinSettingsTest.givesEachClientARequestTimeoutOfTenSeconds`. No test pauses a join's broker.
- **Cost:** A link that needs over 10 s for one request needs the setting in `--kafka-config`.
