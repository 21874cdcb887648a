# A move to a new cluster scored some events twice

- **Found by:** a review of this journal.
- **Symptom:** An event that arrived between `kafka offsets` and the stop of the old import got a result from each cluster.
- **Cause:** Nothing stopped the old import at the printed offsets.
- **Fix:** The documented move uses `kafka import --move-from`. It opens each shard's producer id in the old cluster, which fences the old import, commits a cursor that no import continues, and starts at that cursor's offsets. Running imports of 0.3.0 and b1ccc64b were moved in this way too; they exited, and each event had one result.
- **Rejected:** An agreement through Kafka, which a running earlier release does not read. Letting `kafka offsets` stop the import, since it also serves to monitor one.
- **Still open:** The former steps with `--from` still overlap. They are the same commands as those that start a second cluster on the same events, and they give the new import no access to the old cluster.
- **Test:** `MoveCases.movesARunningImportWithOneResultPerEvent` and `refusesAMoveToAProducerIdWithOtherOffsets`. Expected failure, for `--from`: `scoresAnEventOnceWhileBothImportsRun`.
- **Cost:** One option and one cursor format. Predictions pause during the handover, and the old cluster needs another producer id to import the topic again.
