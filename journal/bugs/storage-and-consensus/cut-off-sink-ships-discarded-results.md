# A sink that ran through a restore sent its discarded results to the restored sink

**Found by** an independent model tester of the core.

**How it showed.** sink-1 was cut off while every other node was restored from a backup, so it was not stopped as the
procedure requires. Its links to the sources and sinks returned 2 or 3 s before those to the controllers. Two controllers then exited with
`IndexOutOfBoundsException` in `BatchOrder.advanceCheckpoint`, and again after a restart (2 of 2 runs). Nothing happened if all links returned at
once, if the sink was paused or restarted instead, or while it ignored the reports of sink-0 as older than those from before the restore.

**Cause.** Only the controllers' messages let a node verify its history, but `ResultProducer` shipped results to a lagging sink without them.
The restored sink-0 adopted the shipped checkpoint, fetched the discarded results, and proposed a checkpoint beyond the order.
That entry was committed, so every replay of the log failed.

**Fix.** A sink ships only while its replica is connected, that is, within 150 ms of entries or a snapshot that continue its history.

**Test.** `LaggingSinkTest.receivesNoResultsFromASinkWithoutControllers`.

**Cost.** A lagging sink whose partner lacks the controllers recomputes the missed results, after up to 200 ms, instead of receiving them.
It starts only once that partner has stopped advancing: 4.5 s in a simulation with a backlog, during which the partner served the subscriber.

**Related.** A node that runs through a restore could also [supply discarded data](running-node-supplies-discarded-data.md) in other messages.
