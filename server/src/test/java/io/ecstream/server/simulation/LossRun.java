package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.Proposal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** A serving cluster with two producers and no subscriber, whose input the test destroys. */
final class LossRun {
  static final String SUBSCRIPTION = "default";
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  final SimulatedCluster cluster;
  final List<ModelProducer> producers = new ArrayList<>();

  LossRun(long seed, Plan plan, int sourceCount, int pairCount) {
    this(seed, plan, sourceCount, pairCount, UnaryOperator.identity());
  }

  LossRun(
      long seed,
      Plan plan,
      int sourceCount,
      int pairCount,
      UnaryOperator<Scenario> changeScenario) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings defaults = Settings.DEFAULTS;
    ClusterConfig config =
        new ClusterConfig(
            "simulation",
            Scenario.drawJob(random),
            2,
            1,
            List.of(SUBSCRIPTION),
            new Settings(defaults.maxBacklogBytes(), plan, defaults.maxHedgeDelay()),
            null,
            Scenario.replaceSinks(ScriptedRun.createNodes(sourceCount), pairCount));
    cluster =
        new SimulatedCluster(
            random,
            changeScenario.apply(
                new Scenario(Scenario.Kind.CHAOS, config, Scenario.UNREACHED_QUEUE_BYTES)));
    EventGenerator generator = new EventGenerator(random, cluster.config.job());
    for (String producerId : List.of("first", "second")) {
      producers.add(new ModelProducer(cluster, producerId, generator, _ -> {}, 30_000_000));
    }
    cluster.getAllNodes().forEach(SimulatedNode::start);
    waitUntil("the first checkpoints", () -> getOrder().getCheckpoint().getNextBatch() > 10);
  }

  static boolean reportsLoss(SimulatedNode node) {
    return findFailure(node).contains("is lost");
  }

  /** Returns the cause that /health names, or an empty text. */
  static String findFailure(SimulatedNode node) {
    return node.findInstance().flatMap(instance -> instance.role().findFailure()).orElse("");
  }

  BatchOrder getOrder() {
    return cluster.history.getState().getOrder();
  }

  List<SimulatedNode> listMembers() {
    return cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
  }

  /** Stops the processors, and returns a micro-batch that was committed afterwards. */
  OrderedBatch commitWithoutProcessors() {
    cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    runForMillis(1500);
    return findMicroBatch(getOrder().getNextBatch() - 5);
  }

  /**
   * Has the sinks store results while the controllers ignore their progress, and returns one of
   * those micro-batches. Every source and sink is crashed afterwards.
   */
  OrderedBatch storeResultsWithoutCheckpoint() {
    List<SimulatedNode> controllers = cluster.getNodes(NodeRole.CONTROLLER);
    controllers.forEach(controller -> controller.setMessageFilter(LossRun::dropSinkProposals));
    runForMillis(1000);
    listMembers().forEach(SimulatedNode::crash);
    runForMillis(100);
    controllers.forEach(controller -> controller.setMessageFilter(message -> message));
    return findMicroBatch(getOrder().getCheckpoint().getNextBatch() + 5);
  }

  /** Returns the nodes whose disks have the record of {@code entry}, holders or not. */
  List<SimulatedNode> listCopies(OrderedBatch entry) {
    return listMembers().stream()
        .filter(node -> node.payloadTracker.isHeld(entry.getRecord().getId()))
        .toList();
  }

  /** Kills {@code nodes}, gives them empty disks, and returns their earlier disks. */
  Map<SimulatedNode, SimulatedDisk> destroyNodes(List<SimulatedNode> nodes) {
    Map<SimulatedNode, SimulatedDisk> disks = new LinkedHashMap<>();
    for (SimulatedNode node : nodes) {
      node.crash();
      disks.put(node, node.getDisk());
      node.replaceDisk(new SimulatedDisk(cluster.random, SimulatedNode.DISK_BYTES));
    }
    return disks;
  }

  void restartWithDisk(SimulatedNode node, SimulatedDisk disk) {
    node.crash();
    node.replaceDisk(disk);
    node.start();
  }

  void startAllNodes() {
    cluster.getAllNodes().stream().filter(node -> !node.isRemoved()).forEach(SimulatedNode::start);
  }

  void waitForReportedLoss() {
    waitUntil("the loss in /health", () -> listMembers().stream().allMatch(LossRun::reportsLoss));
  }

  void finishInput() {
    producers.forEach(ModelProducer::stopGenerating);
    waitUntil(
        "every acknowledgement", () -> producers.stream().allMatch(ModelProducer::isFinished));
  }

  /** Makes a unary call to {@code sink}, and returns its response or its status. */
  <T> Object callSink(SimulatedNode sink, BiConsumer<SinkRole, Responder<T>> method) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<T> call = new ClientCall<>(cluster, sink, outcomes::add, outcomes::add);
    call.sendToServer(SinkRole.class, role -> method.accept(role, call));
    waitUntil("the end of the call", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }

  private static NodeMessage dropSinkProposals(NodeMessage message) {
    Proposal proposal =
        Protobufs.parseMessage(Proposal.parser(), message.getPropose().getProposal());
    return proposal.getNodeId().startsWith("sink") ? NodeMessage.getDefaultInstance() : message;
  }

  /** Returns the first entry from {@code firstBatch} on that is no change of the model. */
  OrderedBatch findMicroBatch(long firstBatch) {
    waitUntil("a commit", () -> getOrder().getNextBatch() > firstBatch);
    OrderedBatch entry = getOrder().getBatch(firstBatch);
    return entry.hasRecord() ? entry : findMicroBatch(firstBatch + 1);
  }

  void runForMillis(long durationMillis) {
    cluster.scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(cluster.scheduler.runUntil(condition, WAIT_TIMEOUT)).as(description).isTrue();
  }
}
