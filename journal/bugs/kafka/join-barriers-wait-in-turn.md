# The join's barriers waited in turn

- **Found by:** an independent model reviewer of the Kafka fixes, in one run.
- **Symptom:** With 88 partitions, 2 threads and 30 events/s on four contended cores, a labelled event took up to 25 s. No output was wrong. 205fe471 took at most 6 s, because its matches [waited for no barrier](join-labels-reused-id-before-conflict.md).
- **Cause:** A barrier takes about four commits, and two faults multiplied that.
  - A partition requested a barrier only when its previous one had arrived, and a process started a wait only when its previous one had ended. So a match waited for up to four barriers.
  - A commit of Kafka Streams writes one partition's cached changes at a time, and waits for the broker after each. The commits were up to 1.6 s apart, instead of 0.5 s.
- **Fix:** A tick with a new match requests a barrier at once, and up to 32 waits overlap. Each barrier waits for the same offsets as before. Each tick also starts the writes of its cached changes.
  `GroupProgress` now reads the markers of all partitions in the same fetches; before, each partition could wait 500 ms for the empty fetch of the previous one.
- **Test:** `JoinBacklogTest.requestsTheBarrierOfAMatchBeforeAnEarlierBarrierArrives`, `BarrierQueueTest`, `CacheFlushTest`, `GroupProgressTest` and `JoinBarrierTest`.
- **Failed attempts:** The first guess was `GroupProgress` alone, but Kafka Streams soon commits the markers of a partition that has records.
  Omitting the producer's flush per partition was rejected without a run, since Kafka Streams classifies a failed write after that flush.
- **Cost:** A partition with matches gets up to four barrier records per second. An often changed key reaches its changelog once per tick and commit, instead of once per commit. The cache's flush is no public API.
  The remaining difference from 205fe471 is the one barrier that each match needs.

The greatest latency of each run of 25 s, on four cores of a shared machine with ext4, beside the broker, a cluster and busy loops:

| Build | With 8 busy loops, s | CPU s of the join, with its start | With 12 busy loops, s |
| --- | --- | --- | --- |
| 205fe471 | 5.7, 4.2, 5.4 | 43, 42, 43 | |
| Before the fix | 17.5, 24.3, 15.6 | 42, 52, 40 | 22.1 |
| Only `GroupProgress` changed | | | 17.1 |
| Also overlapping barriers | 12.9 | 47 | 13.0, 20.3 |
| Also the caches' flush (chosen) | 8.0, 9.5, 7.2 | 45, 54, 46 | |

The second and the last row alternated. One earlier run of the second row, with thread dumps, took 14.0 s.
Two further runs were void: the join exited at its start, in one for a topic that the broker did not have yet; the other's log was not kept. The join's throughput was not timed again.
