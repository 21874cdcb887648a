# An export exited at a takeover beside a hung broker

- **Found by:** a model, while it checked [an earlier fix](stale-broker-address.md). An independent model tester (review of the Kafka fixes) found the cause.
- **Symptom:** The leader of `TOPIC.position` was paused, and Kafka replaced it. The next takeover exited after 60 s with a timeout of `listOffsets`. The broker did not have to be in `--bootstrap-server`.
- **Cause:** Kafka's administrative client uses a partition's cached leader while its metadata lists that broker. The first request timeout refreshes the metadata, but can precede the fencing, as when the broker was also the active controller. Later connections never become ready, which causes no refresh, and the periodic one came after 5 minutes.
- **Fix:** The administrative clients and the producers without transactions refresh their metadata every 5 s. The same takeover then completed, in 28 s on an overloaded machine.
- **Test:** `LostMarkerCases.listsOffsetsAfterTheCachedLeaderStopsAnswering`. `FormerLeaderCases.refusesThePositionOfAFormerLeader` needs the outdated cache, so it now sets the former interval.
- **Cost:** One `Metadata` request per such client every 5 s. The event path is unchanged.
