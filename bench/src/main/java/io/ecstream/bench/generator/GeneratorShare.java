package io.ecstream.bench.generator;

import io.ecstream.bench.load.LoadSpec;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.workload.Dataset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The parameters from which a generator derives its share of a {@link LoadSpec}. */
record GeneratorShare(
    int generatorIndex,
    int generatorCount,
    String clusterId,
    String dataName,
    long workloadChecksum,
    double eventsPerSecond,
    double warmUpEventsPerSecond,
    long warmUpNanos,
    long durationNanos,
    double labelShare,
    long seed,
    int producerCount,
    double producerSkew,
    int requestEvents,
    boolean requiresUniqueIds,
    boolean sendsBursts,
    @Nullable Integer connectionCount) {

  GeneratorShare(
      int generatorIndex,
      int generatorCount,
      String clusterId,
      long workloadChecksum,
      LoadSpec load) {
    this(
        generatorIndex,
        generatorCount,
        clusterId,
        load.data().getName(),
        workloadChecksum,
        load.eventsPerSecond(),
        load.warmUpEventsPerSecond(),
        load.warmUp().toNanos(),
        load.duration().toNanos(),
        load.labelShare(),
        load.seed(),
        load.producerCount(),
        load.producerSkew(),
        load.requestEvents(),
        load.requiresUniqueIds(),
        load.sendsBursts(),
        load.connectionCount());
  }

  /** A generator checks nothing, so the reference of the result is arbitrary. */
  LoadSpec createLoad(Dataset data) {
    return new LoadSpec(
        data,
        ReferenceKind.EXACT,
        eventsPerSecond,
        warmUpEventsPerSecond,
        Duration.ofNanos(warmUpNanos),
        Duration.ofNanos(durationNanos),
        labelShare,
        seed,
        producerCount,
        producerSkew,
        requestEvents,
        LoadSpec.DEFAULT_SEND_INTERVAL,
        requiresUniqueIds,
        sendsBursts,
        connectionCount);
  }
}
