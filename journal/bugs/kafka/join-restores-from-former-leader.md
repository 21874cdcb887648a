# The join lost events after it restored its state from a former leader

- **Found by:** an independent model tester (review of the Kafka fixes).
- **Symptom:** The leader of the changelogs lost its links to the other broker, and clients still reached it. A second process then took over. In two of four runs, 600 labelled events gave 500 records, with no error.
- **Cause:** Kafka Streams restores a store up to the end offset that its administrative client lists. The former leader listed its old one, so the store lacked the events since the cut, although their input offsets were committed.
- **Fix:** `ChangelogAdmin` takes each end offset from the acknowledgement of a tombstone, which only the current leader can give. A consumer that reads from the former leader then waits.
- **Test:** `FormerLeaderCases.restoresAChangelogUpToTheEndOfTheNewLeader` and `JoinStateCases.writesATombstoneBeforeItRestoresAStore`.
- **Cost:** One producer per restoration, and one tombstone per store. The event path is unchanged.
- **Later fix:** A producer that was kept between restorations could have the former leader's metadata, so its tombstone expired after 120 s. Each restoration now creates one, and the join [restarts without that broker](former-leader-stalls-import.md).
