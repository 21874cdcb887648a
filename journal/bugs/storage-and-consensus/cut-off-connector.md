# A connector that was cut off kept its shards

- **Found by:** independent model testers (Kafka; edge cases), and a review of this journal.
- **Symptom:** An export without sinks held half of the results back indefinitely, and a process without brokers did so for a minute. An idle export never exited without brokers.
- **Cause:** The heartbeat needed only the sources, and an idle export used no broker.
- **Fix:** Each process probes a broker, and an export also a sink, every second. After 5 s without an answer it writes no heartbeat, but keeps working until another member has taken over, since the outage may affect all. A probe of Kafka that times out ends the process. The first probe asked any one broker, so a process that reached only some kept its shards. It now asks each current leader, and an export's transaction coordinator. A partition without a leader does not count, and a leader that has answered before gets 10 s more, within which Kafka replaces a failed one.
- **Test:** `ShardSchedulerTest`, `ExportCases.failsWithoutNewResultsWhileTheBrokerIsUnreachable`, `LostMarkerCases.takesOverTheShardsOfAnImportThatReachesOnlySomeBrokers`. That test first isolated nothing, since the JDK resolves `localhost` without a hosts entry. It now maps the name to an unused address.
- **Later:** After the change of the probe, the second export of `SharingCases.transfersEachRecordOnceWhileProcessesPauseResumeAndDie` exited once, on an overloaded machine, and its log was not kept. [bug-fenced-commit-exit.md](../kafka/fenced-commit-exit.md) has the probable cause.
- **Cost:** Per second and process, up to five requests and one per leader. A process exits if one of those brokers is unreachable for a minute.
