# Hedges of later micro-batches kept a holder from serving the oldest one

- **Found by** the simulation, seed 11864 (1 of the seeds 10000 to 13000). It was not shown on real processes, whose queues are far larger than that seed's 16 KiB.
- **Symptom.** After all processors returned, the output advanced once in several seconds, and had not caught up after 10 s (P5).
- **Cause.** A holder with a full queue dropped every request. The sinks' request for 30 later micro-batches arrived just before that for the oldest one. All attempts had reached the longest backoff, 1.6 s, so the order recurred.
- **Fix.** The request with the oldest first micro-batch waits until the queue has room, and goes before any other work.
- **Rejected without a trial.** Serving the oldest request above the bound: with a hung disk, its repeats would have no bound.
- **Tests.** `NodeBoundsTest.aHolderWithAFullQueueServesOnlyTheOldestRequest` and `SimulationTest.outputResumesIfLaterHedgesFillTheHoldersQueues`. Both fail without the fix.
- **Cost.** Each holder keeps one request, and may serve it after the other holder has.
