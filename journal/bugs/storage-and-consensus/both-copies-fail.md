# Both nodes with a copy fail at once

- **Found by:** a model's reading of the journal.
- **Cause:** An event, and later its result, has two copies.

| Case | State | Test in `DoubleFailureTest` |
| --- | --- | --- |
| Results that were read but not committed are lost with one disk | Does not occur. Only a committed position or two synced results release the payload, so the sinks' write delay exposes nothing | `uncommittedResultsSurviveTheCrashOfBothSinksAndTheLossOfOneDisk` |
| A second disk is lost before the repair ends | A limit. Results and [input](../monitoring/lost-input-is-not-named.md) give `DATA_LOSS` | `namesTheResultsThatASecondDiskLosesBeforeTheRepair` |
| A source and a sink with both copies of a run stop together | A limit. Output waits until either returns, and nothing is lost | `outputWaitsWithoutAReportedLossWhileBothHoldersAreDown`; `outputResumesWhenEitherHolderReturns` |

The last case is the only failure among the simulation's seeds 0 to 9999 at commit 7fdf2227: in seed 8463, two micro-batches had just the two failed nodes as holders.

## Why two copies cannot cover the last two cases

A [repair](repair-ends-with-one-copy.md) takes time, so the two disks can always fail within it.

P8 requires acknowledgements while one of two sources is down or slow, so a sink must hold some copies. Each pair of holders that
includes a sink is either a source and a sink, which is this case, or two sinks, which would send all payload twice over the links that
carry the replies. Three copies would cover both cases, for half as much disk and network load again, but would stop the
acknowledgements with one source and one sink down, which P8 allows. Neither was built.

Without a fault, a sink gets a copy only when the other source has 1 MiB more unconfirmed. Removing that rule would make the last case rarer, but not
impossible, and would [raise the sources' input](../../second-copy-placement.md).

## Why no number of copies covers them

With two sources and two sinks, let S be the nodes that have synced an event at its acknowledgement. P8 requires acknowledgements while any source and any sink are down, so S can be just the other source and the other sink.
If those two then stop, or lose their disks before a further copy is synced, no running node has the event. Its result cannot be computed, and P3 forbids later results before it.
So "acknowledge with these two down" and "continue with the other two down" exclude each other for any protocol that stores events on these four nodes. The controllers could hold a third copy, but would then carry the whole payload, and three failures would give the same case.
