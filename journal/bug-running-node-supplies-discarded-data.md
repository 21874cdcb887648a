# A source or sink that runs through a restore supplies discarded data (open)

**Found by** an independent model tester of the core.

**How it showed.** One node was not stopped while every other node was restored from a backup. It then reached the sinks, but not the controllers, for 6 s.

- source-0 was paused with committed micro-batches that no sink had scored. Afterwards, 2,180 of 2,400 predictions were wrong, and every other node was healthy.
  Nothing happened if the source was restarted instead, or if it reached the controllers at once, which made it exit.
- sink-1 was cut off, and sink-0 started with an empty disk when it returned. A subscriber got 2,000 results of discarded events instead of those of 2,000 acknowledged ones.

**Cause.** Messages between sources, sinks and processors name micro-batches and offsets, but no history. The source dispatches its discarded
micro-batches unasked, and the sinks keep the manifests in `EarlyInputs` and later train on their rows. `ResultFetchHandler` answers with discarded results,
which `ResultStore` keeps even beyond the end of the order. A sink also accepts a processor's old replies in the simulation;
two runs with a paused processor did not show that.

**Failed attempt.** `ResultFetchHandler` sent an empty answer while its replica was not connected. That fixed the sink's case, but stopped the output in
`RepairProgressTest.copiesTheResultsOfASinkWithoutControllersIfTheOtherSinkIsEmpty`, which needs no restore, so it was not kept.
The same condition on unasked dispatches was not tried: the sinks would have to hedge a whole backlog of a source that lacks only the controllers.

**Remaining fix.** The receiver must verify the history: the record's checksum in each manifest and reply, and a history token in `FetchedResults`.
That changes the protocol.

**Test.** `DiscardedHistoryTest`, as expected failures.
