package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.OrderedBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * A started cluster with many sources and an open-loop load, whose nodes can stall or be slow. It
 * measures the time from the submission of each request to the arrival of its last result.
 */
final class NoisyCluster {
  /** Each source thus has a request in most of its runs. */
  private static final int PRODUCERS_PER_SOURCE = 2;

  private static final long MEAN_REQUEST_GAP_NANOS = 15_000_000;
  private static final long PROPAGATION_DELAY_NANOS = 300_000;

  /** Gives disk tasks a mean duration of 44 ms, and worker tasks one of 7 ms. */
  private static final int SLOWDOWN_FACTOR = 40;

  /**
   * The figures of the requests whose results have arrived in one interval.
   *
   * @param latenciesNanos ascending
   * @param loadShares by source id, the share of the micro-batches that the source has committed
   */
  record Figures(List<Long> latenciesNanos, Map<String, Double> loadShares) {
    double getQuantileMillis(double quantile) {
      return (double) latenciesNanos.get((int) (quantile * (latenciesNanos.size() - 1))) / 1e6;
    }

    /** Returns the total share of the sources whose ids match the regular expression. */
    double sumLoadShares(String idPattern) {
      return loadShares.entrySet().stream()
          .filter(entry -> entry.getKey().matches(idPattern))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    }
  }

  private record Submission(SubmittedRequest request, long timeNanos) {}

  private record Commit(long endOffset, long submissionNanos) {}

  final SimulatedCluster cluster;
  private final ModelSubscriber subscriber;
  private final List<Queue<Submission>> submissionsByProducer = new ArrayList<>();
  private final Queue<Commit> commits = new ArrayDeque<>();
  private final List<Long> latenciesNanos = new ArrayList<>();
  private final Map<String, Integer> batchCountsBySource = new TreeMap<>();

  /** Has one sink pair per four sources. */
  NoisyCluster(long seed, int sourceCount, double labelShare, Plan plan) {
    cluster =
        new SimulatedCluster(
            new SplittableRandom(seed),
            CongestionTest.createScenario(plan, sourceCount)
                .withSinkPairs(Math.ceilDiv(sourceCount, 4)));
    cluster.network.setPropagationDelayNanos(PROPAGATION_DELAY_NANOS);
    cluster.history.addBatchListener(this::recordCommit);
    subscriber = new ModelSubscriber(cluster, "default", this::recordOutput);
    EventGenerator generator =
        new EventGenerator(new SplittableRandom(1), cluster.config.job(), labelShare);
    for (int index = 0; index < PRODUCERS_PER_SOURCE * sourceCount; index++) {
      addProducer("producer-" + index, generator);
    }
    cluster.getAllNodes().forEach(SimulatedNode::start);
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }

  /** Applies {@link GrayFaults#stallRandomly} to the nodes whose ids match {@code idPattern}. */
  List<Fault> stallNodes(String idPattern, double stalledShare) {
    return listNodes(idPattern).stream()
        .map(node -> new GrayFaults(cluster).stallRandomly(node, stalledShare))
        .toList();
  }

  /** Makes all work of the nodes whose ids match {@code idPattern} persistently slow. */
  List<Fault> slowNodes(String idPattern) {
    List<Fault> faults = new ArrayList<>();
    for (SimulatedNode node : listNodes(idPattern)) {
      SimulatedProcess process = node.findInstance().orElseThrow().process();
      process.setSlowdownFactor(SLOWDOWN_FACTOR);
      faults.add(new Fault("slow " + node, () -> process.setSlowdownFactor(1)));
    }
    return faults;
  }

  /** Delays each worker task of the nodes whose ids match {@code idPattern} by {@code delay}. */
  void delayWorkers(String idPattern, Duration delay) {
    for (SimulatedNode node : listNodes(idPattern)) {
      node.findInstance().orElseThrow().process().setWorkerDelayNanos(delay.toNanos());
    }
  }

  /** Pauses the nodes whose ids match {@code idPattern}, runs for {@code duration}, and resumes. */
  void pauseNodes(String idPattern, Duration duration) {
    List<Fault> pauses =
        listNodes(idPattern).stream().map(new NodeFaults(cluster)::pauseNode).toList();
    cluster.scheduler.runFor(duration);
    pauses.forEach(pause -> pause.repair().run());
  }

  Figures measureInterval(Duration duration) {
    latenciesNanos.clear();
    batchCountsBySource.clear();
    cluster.scheduler.runFor(duration);
    Collections.sort(latenciesNanos);
    double batchCount = batchCountsBySource.values().stream().mapToInt(count -> count).sum();
    Map<String, Double> loadShares = new TreeMap<>();
    for (String sourceId : cluster.config.getNodeIds(NodeRole.SOURCE)) {
      loadShares.put(sourceId, batchCountsBySource.getOrDefault(sourceId, 0) / batchCount);
    }
    return new Figures(List.copyOf(latenciesNanos), loadShares);
  }

  private List<SimulatedNode> listNodes(String idPattern) {
    return cluster.getAllNodes().stream()
        .filter(node -> node.config.id().matches(idPattern))
        .toList();
  }

  private void addProducer(String producerId, EventGenerator generator) {
    Queue<Submission> submissions = new ArrayDeque<>();
    submissionsByProducer.add(submissions);
    ModelProducer producer =
        new ModelProducer(cluster, producerId, generator, _ -> {}, MEAN_REQUEST_GAP_NANOS);
    producer.removeWindowLimit();
    producer.setRequestListener(
        request -> submissions.add(new Submission(request, cluster.scheduler.getNowNanos())));
  }

  private void recordCommit(OrderedBatch batch) {
    batchCountsBySource.merge(batch.getRecord().getId().getSourceId(), 1, Integer::sum);
    long endOffset = cluster.history.getExpectedResults().getEndOffset();
    for (Queue<Submission> submissions : submissionsByProducer) {
      while (!submissions.isEmpty()
          && submissions.element().request().batch != SubmittedRequest.NOT_ORDERED) {
        commits.add(new Commit(endOffset, submissions.remove().timeNanos()));
      }
    }
  }

  private void recordOutput() {
    while (!commits.isEmpty() && commits.element().endOffset() <= subscriber.getNextOffset()) {
      latenciesNanos.add(cluster.scheduler.getNowNanos() - commits.remove().submissionNanos());
    }
  }
}
