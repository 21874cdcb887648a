# After a period of slow syncs, two failed copy targets delayed a record by 800 ms

- **Found by** an independent model tester, who restored 0.3.0's `CopyTimeoutsTest`. It required a source to skip two failed targets within 500 ms after any measured latency, and a933a9a4 had deleted it.
- **Symptom:** every sync took 800 ms for a minute. The disks recovered, and then a source and a sink paused. The next acknowledgement took 805 ms in the simulation.
- **Cause:** `HedgePolicy` derives its timeouts from earlier latencies, so each target got 400 ms.
- **Fix:** a record's first two hedges wait at most 240 ms for a node that sends no message. The same run takes 487 ms.
- **Failed attempt:** the same bound for a node that confirms no sync, as in 0.3.0. It also applied to saturated links of the sources, where it lowered the output by 55 to 70%.
- **Open:** two hung disks therefore still cost 805 ms after such a period.
- **Tests:** `CopyTargetRecoveryTest.skipsTwoFailedTargetsWithin500MillisAfterSlowSyncsOnEveryNode`, and `skipsTwoHungDisksWithin500MillisAfterSlowSyncsOnEveryNode` as an expected failure.
- **Cost:** with 200, 300 and 500 kB/s for all messages from sources to members, 12 seeds of `OverloadTest`'s load gave 19%, 4% and 1% fewer results in 14 s.
