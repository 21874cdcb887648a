# An export repeated results after it read its position from a former leader

- **Found by:** an independent model tester (Kafka import and export).
- **Symptom:** The leader of `TOPIC.position` lost its links to the other broker, and clients still reached it. One of two exports was then killed. 3,000 events gave 4,520 committed results, in two of two runs, with no error.
- **Cause:** Kafka had elected another leader, but the former one still answered reads with its old log. The export took that position as final. The subscription did not show the error, since the exports commit it to the position that they read.
- **Fix:** `LeaderCheck` writes an aborted tombstone, and requires that the end offset advances, which a former leader's cannot. The consumer then validates that offset's leader epoch. Otherwise the export exits and names the cause. The script then gave 3,000 results, after one exit and restart. `--reconcile` checks each partition of the result topic in the same way. Before, it waited for over 45 s in two of three runs; a repeat was not observed there.
- **Test:** `FormerLeaderCases.refusesThePositionOfAFormerLeader`. No test has a former leader under `--reconcile`.
- **Cost:** One aborted transaction and three further requests per start or takeover, and under `--reconcile` also per partition. The event path is unchanged. A restarted export can reach the former leader again, and then exits again.
