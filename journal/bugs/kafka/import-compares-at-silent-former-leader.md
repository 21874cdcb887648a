# The import waited 10 s for a paused former leader

- **Found by:** an independent model tester (Kafka connectors), in a review of the comparison of last records.
- **Symptom:** One of three brokers was paused. The import read the new leaders' records 10 s later than a build without that comparison, in both of two pauses. No record was lost.
- **Cause:** `GapInspector` fetched the last record from the leader that it had cached, until `request.timeout.ms`. That blocked the other partitions of its thread too.
- **Fix:** Each comparison requests the partition's leader first.
- **Test:** `GapInspectorTest`.
- **Cost:** One metadata request per partition after each new connection; the shards share concurrent ones.
