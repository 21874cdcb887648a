# In a backlog, the join dropped the oldest events of a frequently reused id

> Superseded by [The join requires unique ids](../../kafka-join-unique-ids.md).

- **Found by:** a review of this journal.
- **Symptom:** With over 900 events, results and labels of one id in a backlog, the oldest were evicted although their labels came in time.
- **Cause:** An id's entries were one Kafka record, and none is resolved before the barrier that follows the backlog.
- **Fix:** The entries are stored in pages of 900. An input rewrites only the newest page. The grouping is one sorted pass, a step writes or expires at most 2,000 entries, and a step that changed nothing is not repeated before the next barrier.
  On about 88,000 random records with few per id, the output and the counters equalled those of the earlier code. Real processes wrote all 65,000 events of one id from a backlog, with a kill in between.
- **Rejected:** Resolving the oldest page by itself. After an outage of the cluster, all results follow all labels, so the pairing needs every entry.
- **Still open:** A step holds an id's entries in the heap, so the limit is now 200,000.
- **Test:** `JoinBacklogTest.writesEveryEventOfAnIdWithSeveralPagesInABacklog` and `expiresEveryEventOfAnIdWithSeveralPages`. Expected failure, with a lowered limit: `JoinKnownIssueTest.writesEveryEventOfAnIdThatFillsABacklog`.
- **Cost:** Earlier releases refuse an id with several pages. Such an id is read in full a few times per barrier while it gets inputs. Ids that are reused without labels keep more state.
