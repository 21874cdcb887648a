# `produce` repeated a file of 0.2.0 after the API had removed a feature

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** a model that read this journal.
- **Symptom.** The file without that column was sent again.
- **Cause.** Only the command `job update` set the marker of such inputs.
- **Fix.** While the marker is unused, a source that is asked for its state reports it as set if a `csv-` id has a cursor of format 1. `produce` then creates it, so that it can be deleted.
- **Failed attempt.** `produce` listed the ids itself. The `client` certificate may not, so the bug remained with it.
- **Tests.** `ProduceCommandTest.refusesAnInputThatMayHaveAVersion1CursorOnceItLacksAFeature` and `LegacyInputCertificateTest`.
- **Cost.** For an unknown input that lacks a first feature, a source scans the `csv-` ids in its memory.
