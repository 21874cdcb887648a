# The order keeps a run as one span

## Problem

The order held one protobuf message per micro-batch, on every controller, source and sink and in every snapshot, so it was limited to 100,000 of them.
At 1.5 million events/s that lasted 27 s of an outage, whatever `backlog.max_bytes` was. Applying the commits took 135 ns per event on the seven nodes together, 2.7% of all CPU time,
in one profile on a shared machine.

## Decision

A `BatchSpan` is the first micro-batch of a run as a message, and 16 bytes for each further one. `BatchOrder.getBatch` builds the others on demand, with a cache for those in flight,
so the controllers never build them. Every scan of the backlog, such as the repair's and the copy count's, iterates over spans.

The limits are now 100,000 spans and 1,000,000 micro-batches: 270 s at that rate, so the default `backlog.max_bytes` is reached first. A snapshot of 1,000,000 micro-batches in
1,000 runs has under 20 MiB (`RunCommitTest`).

The limits decide refusals, so every replica must have the same spans. A snapshot therefore stores them as they are, and only a commit of cluster version 5 extends one. Earlier logs and
snapshots have one span per micro-batch, and so keep their limits without a second rule. `RunCommitTest` applies the same random commits, checkpoints, skips and holder additions under both versions, and compares every entry.

A commit also looks up a range's producer three times instead of six, updates the sink pairs once, and builds the responses only on its proposer.

[Later](outage-capacity.md), a micro-batch shrank to 8 bytes, and the limit rose to 3,000,000.

## Rejected

| Option | Reason |
| --- | --- |
| Merge adjacent micro-batches when an earlier snapshot is loaded | Replicas that load at different positions could count different spans |
| Charge results and producers once per run | The spans of results decide refusals in stored logs, and the charges would be released a run late. Both together are under 1% of the CPU time |
| Hash each proposal once on a controller | The second CRC-32C is 0.2% of a controller's time |
