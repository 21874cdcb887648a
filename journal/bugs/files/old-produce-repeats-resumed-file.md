# 0.2.0's `produce` repeated a file that a later release had resumed

> Superseded by [`produce` finds overlaps in a local index of keys](../../produce-key-index.md).

- **Found by** a model that read this journal.
- **Symptom.** The ids 1, 2, 3 got two results each, with exit code 0. So did those of a file that a later release sent first.
- **Cause.** That binary takes any other cursor for another file, and opens `ID-2`, `ID-3` and so on until one has no events.
- **Fix.** No other release creates such ids. A source refuses to open one without events if another id of that first event has events and a cursor of a later format.
  The check precedes the proposal, so stored logs replay as before.
- **Rejected.** Keeping format 1 in a resumed cursor would lose the hash of text ids, the added features and the count of empty rows, and not help where a later cursor is already stored.
- **Tests.** `ProduceCommandTest.refusesTheIdUnderWhichRelease020WouldRepeatAResumedInput`. The real 0.2.0 repeats the file on b1ccc64b's nodes, and now exits 1. It still sends two files of its own with the same first row.
- **Cost.** One more round trip to the controllers when such an id is opened. A user cannot choose one as a new `--producer-id`.
- **Open.** If a later release sent the file first, and its first row has a label or a weight, 0.2.0 derives an unrelated id, which a source cannot tell from that of a new file.
  Reserving that id for every input would take a fifth of each cluster's capacity for files, and was not built.
