# A source or sink that runs through a restore supplies discarded data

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

**Fix.** Dispatch requests, manifests, pieces, handoffs, trained models, shipments and fetched results carry the entry count and last segment token of the
sender's replica (`HistoryNetwork`), and a processor repeats them in its replies. A source or sink handles such a message only if that position is a prefix of its
own history or has the token of its last segment (`HistoryFilter`). So a sender needs no controller. Any other message waits in a bounded queue for the
receiver's next segment, since after an election the sender may only be ahead. Payload records were already verified by their committed checksums.

**Test.** `DiscardedHistoryTest`, whose three expected failures now pass, and `HistoryFilterTest`.

**Cost.** About 16 bytes and one shallow copy for each of those messages, and a comparison at the receiver. The field is new in protocol version 4.
A source or sink that is cut off from the controllers while a controller leads for the first time since its start
ignores those messages until it reconnects: it serves no dispatch request, and scores nothing more.

**Not covered.** `SinkProgress` and `CopyReport` name no history. By the code they enter no result; their effect on dispatches and copies was not tested.
