# Repeats that the Kafka connectors still allow

> Superseded by [An export's bindings are stored, and only explicit commands change them](../../export-bindings.md) and [What an import cannot know, and its guards](../../kafka-import-limits.md).

- **Found by:** a review of this journal.
- **Symptom:** An event gets two results if it arrives during the overlap of a move, or is sent again only after `--reconcile`.
- **Cause:** Two clusters share no state. An id may be reused.
- **Fix:** None was kept.
  - The overlap: the old import would have to stop at offsets that are agreed beforehand, which a running earlier release cannot. Stopping it before `kafka offsets` is exact.
    Commit ba70e0e3 let the new import fence the old one and continue at its offsets, which gave one result per event, also from 0.3.0. It was undone: it paused the predictions as the exact steps do,
    needed a new option and cursor format, and left the overlap under `--from`, whose commands also start a deliberate second cluster.
  - A late resend has the same stream, id and label as a new event with a reused id, so dropping one result would drop the other. No fix exists without unique ids. If the lost events are sent first, the comparison counts multiplicities, and a reused id keeps its result.
- **Test:** Expected failures: `MoveCases.scoresAnEventOnceWhileBothImportsRun`, `ExportSafetyCases.writesNoSecondResultForAnEventThatIsSentAgainAfterTheReconciliation`.
- **Cost:** None.
