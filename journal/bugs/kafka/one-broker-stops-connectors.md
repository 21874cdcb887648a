# One unresponsive broker of three ended the exports

- **Found by:** a model's reproduction of a model tester's lead, a stall after a broker's fault.
- **Symptom:** With one of three brokers paused, exports gave up their shards and exited after a minute with "no Kafka broker answered". Results stopped for over 90 s.
- **Cause:** The connection probe made one call at a time. Once a call went to the paused broker, Kafka's administrative client slept until that call's deadline; it applies `request.timeout.ms` only when another call wakes its thread. The import has the same probe.
- **Fix:** The probe starts another call each second, and the first answer counts.
- **Failed:** `request.timeout.ms=5000` changed nothing, for that reason.
- **Test:** `HedgedCallTest`. No test pauses a broker.
- **Cost:** Up to 60 pending calls during an outage. A write to the paused broker still waits for `request.timeout.ms`, 30 s by default.
