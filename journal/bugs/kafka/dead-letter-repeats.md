# A dead letter was written twice after a restart

- **Found by:** a model's review of this journal.
- **Symptom:** An import or a join that stopped between a letter and the commit of its input offset wrote the letter again.
- **Cause:** The letters had their own producer, without transactions.
- **Fix:** The join writes them as an output of its topology, in the transaction of the input offsets. An import's position is in the cluster, so each shard commits the copied range of offsets to a consumer group in the letters' transaction, and a later run skips that range. The range has the leader epoch and a hash of the job and the options, because a truncation or a job update makes other records invalid; skipping those would lose a letter.
- **Rejected:** Searching the dead-letter topic at a start. It needs no transaction, but nothing would fence a paused process.
- **Test:** `ImportOptionCases.writesADeadLetterOnceAcrossARestart` and `writesNoDeadLetterAgainThatIsAheadOfTheCommittedPosition`, `CopiedRangeTest`, `JoinTopologyTest.writesDeadLettersAsAnOutputOfTheTopology`.
- **Cost:** New permissions, and a transaction per step that has letters. A refused record would abort the transaction, so the size is checked beforehand, without compression. The join replaces a letter above its `max.request.size` by a reference. A kill together with a job update can still repeat the letters that were in flight.
