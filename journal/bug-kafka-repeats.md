# Repeats that the Kafka connectors still allow

- **Found by:** a review of this journal.
- **Symptom:** An event gets two results if it arrives during the overlap of a move, or is sent again only after `--reconcile`.
- **Cause:** Two clusters share no state. An id may be reused.
- **Fix:** Only for the overlap.
  - The overlap: see [bug-move-scores-twice.md](bug-move-scores-twice.md).
  - A late resend has the same stream, id and label as a new event with a reused id, so dropping one result would drop the other. No fix exists without unique ids. If the lost events are sent first, the comparison counts multiplicities, and a reused id keeps its result.
- **Test:** Expected failures: `MoveCases.scoresAnEventOnceWhileBothImportsRun`, `ExportSafetyCases.writesNoSecondResultForAnEventThatIsSentAgainAfterTheReconciliation`.
- **Cost:** None.
