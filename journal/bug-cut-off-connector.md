# A connector that was cut off kept its shards

- **Found by:** independent model testers (Kafka; edge cases), and a review of this journal.
- **Symptom:** An export without sinks held half of the results back indefinitely, and a process without brokers did so for a minute. An idle export never exited without brokers.
- **Cause:** The heartbeat needed only the sources, and an idle export used no broker.
- **Fix:** Each process probes a broker, and an export also a sink, every second. After 5 s without an answer it writes no heartbeat, but keeps working until another member has taken over, since the outage may affect all. A probe of Kafka that times out ends the process. The probe asks any one broker: asking every leader would let one leaderless partition stop all processes. So a process that is cut off from only some brokers still keeps its shards until one of its own requests times out.
- **Test:** `ShardSchedulerTest`, `ExportCases.failsWithoutNewResultsWhileTheBrokerIsUnreachable`. Expected failure: `LostMarkerCases.takesOverTheShardsOfAnImportThatReachesOnlySomeBrokers`.
- **Cost:** Up to two requests per second and process.
