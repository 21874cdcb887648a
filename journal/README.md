# The journal

Each entry records one decision: the problem, the options with their measurements, and what failed. An entry describes the code of its time;
[the architecture](../docs/internals/architecture.md) describes today's. Where a later entry has replaced a mechanism or its figures, wholly or in part, this index names it.

## Coding and arithmetic

- [Exact integer parity instead of float64 parity](exact-parity.md)
- [Packed rows, per-column parity and fixed-point replies](packing.md)
- [Unpacking, products and training on packed rows](unpacking.md)
- [Kernels](kernels.md)
- [CPU time of the packed data path](column-kernels.md)
- [Vector kernels on the processors](processor-kernels.md)
- [Sending from Python: bundles first, packing only in idle time](python-packing.md)

## The event path

- [Dispatch before the commit](early-dispatch.md)
- [What the fixes after 205fe471 cost](cost-of-the-loss-fixes.md)
- [The run as the unit of ingest](runs.md)
- [Runs in scoring, and the drain of a backlog](run-bookkeeping.md)
- [The order keeps a run as one span](order-spans.md)
- [No driving sink](two-sinks.md)
- [Sink pairs](sink-pairs.md)
- [Processors' CPU time: few groups, kept warm](active-groups.md)
- [What idle and spare processors cost](spare-processors.md)
- [A lower priority for processors that share cores](processor-priority.md)
- [A source's work per request and per run](source-path.md)
- [Producers leave slow sources](source-weights.md)
- [Leaving a failed source in time](source-failover.md)
- [Small requests from 10,000 producers](small-requests.md)
- [The latency of one event on an idle cluster](idle-latency.md)
- [Who dispatches, and who scores](dispatch.md). Superseded by [early-dispatch.md](early-dispatch.md)

## Training and models

- [Barrier or versions, and where the updates run](versions.md)
- [One training pair](training-pair.md)
- [Moving the model to the rows](handoff.md)
- [Job updates and the model history](job-updates.md)
- [An optimizer that keeps learning at any scale](adaptive-optimizer.md)
- [Hashed columns and crosses](hashed-columns.md)
- [Large models](large-models.md)
- [Challengers](challengers.md)
- [What job init derives](derived-job.md). Superseded by [default-quality.md](default-quality.md)
- [A derived job that beats a constant](default-quality.md)
- [Text columns as features](categories.md)
- [Exact matching of categories](exact-categories.md)
- [Commands that discard learned state](discarded-state.md)
- [A selection by time compares the clocks](selection-by-time-compares-clocks.md)
- [Stale commands and wrong clocks](stale-commands.md)

## Messages and threads

- [A cheaper event path](cheap-messages.md)
- [What limits one machine](highest-rate.md)
- [The figures of 0.5.0 on one machine](final-figures.md)
- [The role's own loop, and what a message costs](role-loop.md)
- [Fewer messages that carry no events](control-traffic.md)
- [Two calls per producer, and heartbeats on demand](on-demand-heartbeats.md)
- [Connections, and what a source's fault costs](connections.md)
- [The latency tail across machines](link-stalls.md). Superseded by [client-failover.md](client-failover.md)
- [Every address is dialed, and the last ones outlast DNS](host-names.md)
- [A node never waits for its log](log-queue.md)
- [Sources and sinks keep ZGC](collectors.md)
- [JVM options and the start of 400 processes](jvm-options.md)
- [The start of commands and clusters](start-time.md)
- [When and how the ahead-of-time caches are trained](cache-training.md)
- [CPU time of the sources and the load generator](source-cpu.md)
- [The transport between nodes, and the processor's process](transport.md). Superseded by [role-loop.md](role-loop.md)

## Failover and overload

- [When to send work twice](hedging.md)
- [Hedges that fill a link which has just saturated](hedge-bursts.md)
- [Keeping 200 ms through the loss of a source, sink or leader](fast-failover.md). Superseded by [two-sinks.md](two-sinks.md)
- [Client failover](client-failover.md)
- [Timeouts that feed an overload](overload.md)
- [A quiet producer beside a flood](fairness.md)
- [Early dispatch under throttling](flow-control.md)
- [Where the time goes with two sources](two-sources.md)
- [Ten minutes without scoring](outage-capacity.md)
- [An overload leaves the subscriber behind (partly fixed)](lagging-subscriber.md)
- [A client beyond a limit is refused when it opens](client-limits.md)
- [Bounding the metadata, and deleting producer ids](metadata-limits.md)
- [One account of a node's memory](memory-account.md)

## Consensus and storage

- [A Raft core without I/O, in place of Ratis](consensus-core.md)
- [Starting a controller with fewer witnesses](controller-start.md)
- [Replacing a slow leader](slow-leader.md). Superseded by [consensus-core.md](consensus-core.md)
- [The cost of a commit](commit-cost.md). Superseded by [consensus-core.md](consensus-core.md)
- [Forming a cluster needs a marker](cluster-format.md)
- [Declaring a controller lost](declare-lost.md)
- [The record log](record-log.md)
- [Read errors, corrupted copies and lost files](storage-faults.md)
- [Regaining a second copy while a node stays down](second-copies.md)
- [Where the second copies of two sources go](second-copy-placement.md)
- [Skipping lost input](skipping-lost-input.md)
- [A produce request needs its owner token](requests-need-an-owner-token.md)
- [Consensus: Ratis with an admission floor](consensus.md). Superseded by [consensus-core.md](consensus-core.md)

## Results and subscribers

- [Result delivery from two sinks](result-delivery.md)
- [Results at ten times the rate](result-size.md)
- [Looking up a run's streams](stream-index.md)
- [Stream filters and lag limits](stream-filters.md)
- [A thousand filtered subscribers](many-subscribers.md)
- [Shards of a subscription](subscription-shards.md)
- [An offset without a history token is verified against the lineage](offsets-without-a-history-token.md)

## Files and commands

- [One set of field rules](field-rules.md)
- [CSV input with two readings](ambiguous-csv.md)
- [Rows of totals: two stated rules instead of a vote](totals-rows.md)
- [CSV speed and resuming](csv-speed.md)
- [`produce` finds overlaps in a local index of keys](produce-key-index.md)
- [consume rotates its own files](consume-rotates-its-own-files.md)
- [`replay` assigns results to rows by their order](replay-without-search.md)
- [The rates of produce, the Kafka connector and Python](interface-speed.md)
- [Files that change under produce and consume](changing-files.md). Superseded by [consume-rotates-its-own-files.md](consume-rotates-its-own-files.md)

## Kafka

- [Kafka connector](kafka-connector.md)
- [The waits between Kafka and Kafka](kafka-latency.md)
- [Speed of the Kafka connector](kafka-speed.md)
- [The connectors' CPU time, and their limits on separate machines](kafka-cpu.md)
- [Several processes per Kafka connector](kafka-sharing.md)
- [Losses in the Kafka connector](kafka-loss-detection.md)
- [What an import cannot know, and its guards](kafka-import-limits.md)
- [An export's bindings are stored, and only explicit commands change them](export-bindings.md)
- [The export's subscription, and restores](export-recovery.md). Superseded by [export-bindings.md](export-bindings.md)
- [The label join](kafka-join.md). Superseded by [kafka-join-unique-ids.md](kafka-join-unique-ids.md)
- [The join requires unique ids](kafka-join-unique-ids.md)
- [The join reports what Kafka has lost, instead of guessing](kafka-join-lost-outcomes.md)
- [Repeated ids in the label join](kafka-join-repeated-ids.md). Superseded by [kafka-join-unique-ids.md](kafka-join-unique-ids.md)

## Operation

- [Zones](zones.md)
- [Changing sources and sinks while the cluster runs](membership.md)
- [The cluster version](cluster-version.md)
- [Online backups](online-backup.md)
- [Certificates are reloaded](certificate-reload.md)
- [A client's scope is in its certificate](limited-certificates.md)
- [The image, the Helm chart and the Grafana dashboard](kubernetes.md)
- [Container limits and health probes](container-limits.md)
- [A whole cluster on eight cores](shared-host.md)
- [What the dashboard and the alerts measure](monitoring.md)
- [How the dashboard finds the cause of late results](slow-stage.md)
- [Advisories of Netty](dependency-advisories.md)

## Tests

- [The deterministic simulation](simulation.md)
- [The benchmark's checker and the fault suite](fault-suite.md)
- [A pool of rows and an independent reference](load-generator.md)
- [The independent check](independent-check.md)
- [The check of 0.5.0, on disks that lose unsynced writes](power-loss-check.md)
- [Concurrent tests with small heaps](test-suite.md)
- [Concurrent test groups](concurrent-test-groups.md)
- [Library review](library-review.md)
- [The release check of 0.3.0](release-check.md)
- [Releases and their evidence](releases.md)

## Measurements

- [The event path of 0.5.0 on separate machines](separate-machines.md)
- [A fair Kafka plus Flink peer](flink-peer.md)
- [The new event path on one machine](one-machine.md). Superseded by [cheap-messages.md](cheap-messages.md)
- [The fault matrix on separate machines](fault-matrix.md). Superseded by [separate-machines.md](separate-machines.md)
- [Sixteen sources and eight sinks](scale.md). Superseded by [separate-machines.md](separate-machines.md)
- [The cost of the correctness fixes](cost-of-fixes.md)
- [From the first cluster to the disk's limit](throughput.md). Superseded by [one-machine.md](one-machine.md)
- [400 processors on 400 machines](fleet.md). Superseded by [scale.md](scale.md)
- [The benchmarks of 0.2.0 to 0.4.0](earlier-benchmarks.md)
- [The baseline: v0.1.0](baseline.md)

## Bugs

The directory `bugs` has one entry for each bug, with its symptom, cause and test, in these areas: `clients`, `files`, `kafka`, `latency`, `model`, `monitoring`, `operations`, `storage-and-consensus`.
