# The export repeated results after partitions were added

- **Found by:** an independent model tester (review of the Kafka fixes), by reading.
- **Symptom:** Two exports were killed 0.3 s apart, and partitions were added. The next export stopped before all shards had caught up, and the broker restarted. The following export wrote 22 of 18,120 results again.
- **Cause:** [The check for aborted results](aborted-committed-results.md) read every shard's results from the lowest offset of any shard. That included an ordinary aborted transaction, whose results were committed in a partition that it did not read.
  It also omitted a partition that the position's sample lacked, and so would have missed a loss there.
- **Fix:** A result counts only from its own shard's stable offset on, which follows every transaction of an earlier writer. An added partition is read from its start.
- **Rejected:** Reading the committed results of all partitions. Retention can delete the committed copy before the aborted one.
- **Test:** `LostMarkerCases.repeatsNoAbortedResultThatIsCommittedInAnAddedPartition` and `writesAnAbortedResultAgainInAPartitionThatThePositionLacks`.
- **Cost:** None.
