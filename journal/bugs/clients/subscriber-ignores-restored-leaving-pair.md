# A subscriber waited after a restore while the backup's sink pair was leaving

- **Found by:** an independent model tester (clients).
- **Symptom:** After a backup, `cluster resize` added a sink pair and began to remove the first, which stayed `leaving` because an idle subscription had not consumed it.
  Java and Python subscribers that had read it to its end ran through the restore, and then received nothing during a poll of 15 s. No result was skipped.
- **Cause:** A pair that is read to its end offset has no reader, but stays in the list of pairs. `ResultReceiver.addSinks` and Python's `add_sinks` asked the given addresses only if one of them was not in that list.
  So the subscriber called only the discarded pair. [The fix for removed nodes](clients-miss-restored-nodes.md) covers a pair that has left the list.
- **Fix:** The addresses are compared with those that have a reader.
- **Rejected:** That comparison alone. In an ordinary outage of the new pair, the leaving one answers with the same list, so the subscriber would ask it again at every tick of 10 ms.
  Each query also restarts the readers and their doubling timeouts, which a slow link needs. So a listed sink is asked at once, and then at intervals that double from 1 s to 30 s until a result arrives.
- **Test:** The last two traces of `subscriber-traces.txt`, in both clients: the restore, and an outage during a resize.
- **Cost:** After an outage of over 30 s, such a subscriber can need up to 30 s more to find the restored pair.
