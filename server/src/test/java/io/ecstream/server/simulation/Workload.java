package io.ecstream.server.simulation;

import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.simulation.Scenario.Kind;
import java.util.ArrayList;
import java.util.List;

/** The clients of one run. */
final class Workload {
  static final String FLOODING_PRODUCER_ID = "flooding";
  static final String QUIET_PRODUCER_ID = "quiet";

  enum Variant {
    BASIC,
    JOB_UPDATES,
    SCALING_UPDATES,
    STREAM_FILTERS,
    SHARDS,
    PACKABLE_EVENTS
  }

  final List<ModelProducer> producers = new ArrayList<>();
  final List<ModelSubscriber> subscribers = new ArrayList<>();
  final List<FilteredSubscriber> filteredSubscribers = new ArrayList<>();
  final List<ShardSubscriber> shardSubscribers = new ArrayList<>();
  private final EventGenerator generator;
  private final Administrator administrator;

  Workload(SimulatedCluster cluster, Kind kind, TimingChecker timing) {
    this(cluster, kind, timing, Variant.BASIC);
  }

  Workload(SimulatedCluster cluster, Kind kind, TimingChecker timing, Variant variant) {
    generator =
        variant == Variant.PACKABLE_EVENTS
                || ((variant == Variant.STREAM_FILTERS || variant == Variant.SHARDS)
                    && kind == Kind.CHAOS)
            ? new PackableEventGenerator(cluster.random, cluster.config.job())
            : new EventGenerator(cluster.random, cluster.config.job());
    if (kind == Kind.BACKPRESSURE) {
      producers.add(new ModelProducer(cluster, FLOODING_PRODUCER_ID, generator, timing, 2_000_000));
      producers.add(new ModelProducer(cluster, QUIET_PRODUCER_ID, generator, timing, 100_000_000));
    } else {
      // Output gaps count as pauses under P5, so input must not have long ones of its own.
      long maxMeanGapNanos = kind == Kind.PROCESSOR_FAULTS ? 4_000_000 : 40_000_000;
      for (int index = cluster.random.nextInt(3); index >= 0; index--) {
        long meanGapNanos = cluster.random.nextLong(1_000_000, maxMeanGapNanos);
        producers.add(
            new ModelProducer(cluster, "producer-" + index, generator, timing, meanGapNanos));
      }
    }
    for (String name : cluster.config.subscriptions()) {
      subscribers.add(new ModelSubscriber(cluster, name, () -> timing.recordOutput(name)));
    }
    if (variant == Variant.STREAM_FILTERS) {
      addFilteredSubscribers(cluster);
    } else if (variant == Variant.SHARDS) {
      addShardSubscribers(cluster);
    }
    administrator =
        variant == Variant.JOB_UPDATES || variant == Variant.SCALING_UPDATES
            ? new JobAdministrator(cluster, producers, variant == Variant.SCALING_UPDATES)
            : new ModelAdministrator(cluster);
  }

  /** Adds enough load that a run has the requests of several producers. */
  void addBusyProducers(SimulatedCluster cluster, TimingChecker timing) {
    for (int index = 0; index < 6; index++) {
      producers.add(new ModelProducer(cluster, "busy-" + index, generator, timing, 10_000_000));
    }
  }

  /** Returns the offset below which every subscriber has saved the results. */
  long getConsumedOffset() {
    return subscribers.stream().mapToLong(ModelSubscriber::getDurableOffset).min().orElseThrow();
  }

  void setSubscribersReading(boolean isReading) {
    subscribers.forEach(subscriber -> subscriber.setReading(isReading));
  }

  /** Creates no further input; unanswered requests are still repeated, and results read. */
  void stopInput() {
    producers.forEach(ModelProducer::stopGenerating);
    administrator.stop();
    filteredSubscribers.forEach(FilteredSubscriber::stopPausing);
    shardSubscribers.forEach(ShardSubscriber::stopReplacingReaders);
  }

  boolean isInputFinished() {
    return producers.stream().allMatch(ModelProducer::isFinished) && administrator.isFinished();
  }

  /** Some shards of "sparse" have no stream, and the reader of "divided" has no filter. */
  private void addShardSubscribers(SimulatedCluster cluster) {
    var single = CreateSubscriptionRequest.newBuilder().setName("single").setShardCount(2);
    var sparse =
        CreateSubscriptionRequest.newBuilder()
            .setName("sparse")
            .setFilter(StreamFilter.newBuilder().addNames("s1").addNames("s7"))
            .setShardCount(4);
    var divided = CreateSubscriptionRequest.newBuilder().setName("divided");
    shardSubscribers.addAll(
        List.of(
            new ShardSubscriber(cluster, single, 2, 0),
            new ShardSubscriber(cluster, single, 2, 1),
            new ShardSubscriber(cluster, sparse, 4, 0, 2),
            new ShardSubscriber(cluster, sparse, 4, 1, 3),
            new ShardSubscriber(cluster, divided, 3, 0, 1, 2)));
  }

  private void addFilteredSubscribers(SimulatedCluster cluster) {
    filteredSubscribers.addAll(
        List.of(
            new FilteredSubscriber(
                cluster,
                "overlapping",
                StreamFilter.newBuilder()
                    .addPrefixes("s1")
                    .addPrefixes("s12")
                    .addNames("s12")
                    .addNames("s7"),
                0),
            new FilteredSubscriber(cluster, "sparse", StreamFilter.newBuilder().addNames("s1"), 0),
            new FilteredSubscriber(
                cluster, "unmatched", StreamFilter.newBuilder().addPrefixes("t"), 0),
            new FilteredSubscriber(
                cluster,
                "limited",
                StreamFilter.newBuilder().addPrefixes("s"),
                1L << cluster.random.nextInt(6, 14))));
  }
}
