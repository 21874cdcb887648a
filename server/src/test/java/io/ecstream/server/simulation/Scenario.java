package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.config.SettingsFormat;
import io.ecstream.config.ZoneRules;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.plan.Plan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What a seed chooses before the run: the kind of faults, the cluster and the job. */
public record Scenario(Kind kind, ClusterConfig config, long maxQueueBytes) {
  /** A bound on in-memory queues that no run reaches. */
  static final long UNREACHED_QUEUE_BYTES = 384L << 20;

  /** Safety and convergence are checked in every kind; timing only where it is promised. */
  enum Kind {
    /** Any faults, overlapping. */
    CHAOS,
    /** At most r processors of each group fail at a time (P5). */
    PROCESSOR_FAULTS,
    /** A subscriber stops while one producer floods (P7). */
    BACKPRESSURE,
    /** Read errors, corrupted copies and deleted directories. No seed draws this kind. */
    STORAGE_FAULTS,
    /** One source, sink, controller or disk fails at a time, or a source and a sink (P8). */
    FAILOVER,
    /** Each zone in turn is cut off or destroyed, and returns (P10). No seed draws this kind. */
    ZONE_LOSS
  }

  private static final List<Kind> WEIGHTED_KINDS =
      List.of(
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.CHAOS,
          Kind.PROCESSOR_FAULTS,
          Kind.BACKPRESSURE,
          Kind.FAILOVER);

  static Scenario drawScenario(RandomGenerator random) {
    return drawScenario(random, pickElement(random, WEIGHTED_KINDS));
  }

  static Scenario drawScenario(RandomGenerator random, Kind kind) {
    int dataPieceCount = pickElement(random, List.of(1, 2, 2, 3, 4, 8, 8, 16));
    int parityPieceCount = random.nextInt(kind == Kind.PROCESSOR_FAULTS ? 1 : 0, 5);
    int groupSize = dataPieceCount + parityPieceCount;
    List<NodeConfig> nodes =
        createNodes(pickElement(random, List.of(2, 2, 2, 3)), random.nextInt(1, 4), groupSize);
    long defaultBacklogBytes = Settings.DEFAULTS.maxBacklogBytes();
    long maxBacklogBytes =
        switch (kind) {
          case CHAOS ->
              pickElement(
                  random, List.of(16L << 10, 64L << 10, 256L << 10, 2L << 20, defaultBacklogBytes));
          case BACKPRESSURE -> random.nextLong(512 << 10, 2 << 20);
          case PROCESSOR_FAULTS, STORAGE_FAULTS, FAILOVER, ZONE_LOSS -> defaultBacklogBytes;
        };
    Plan plan = pickElement(random, List.of(Plan.values()));
    return new Scenario(
        kind,
        new ClusterConfig(
            "simulation",
            drawJob(random),
            dataPieceCount,
            parityPieceCount,
            List.of("first", "second").subList(0, random.nextInt(1, 3)),
            new Settings(maxBacklogBytes, plan, Settings.DEFAULTS.maxHedgeDelay()),
            null,
            nodes),
        kind == Kind.CHAOS && random.nextBoolean()
            ? 16L << random.nextInt(10, 15)
            : UNREACHED_QUEUE_BYTES);
  }

  /** Replaces the job by one that has hashed columns around its first feature. */
  Scenario withHashedColumns(RandomGenerator random) {
    Job job = config.job();
    List<Feature> features =
        List.of(
            Feature.createHashed("a", 0), job.features().getFirst(), Feature.createHashed("b", 3));

    Job hashedJob =
        new Job(
            features,
            List.of(0.0, 0.5, 0.0),
            job.initialIntercept(),
            job.loss(),
            removeL1(job.optimizer()),
            job.maxBatchEvents(),
            job.columns(),
            new HashSettings(List.of(new HashSettings.Cross("a", "b")), random.nextInt(6, 9)));
    return new Scenario(
        kind,
        new ClusterConfig(
            config.clusterId(),
            hashedJob,
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            config.settings(),
            null,
            config.nodes()),
        maxQueueBytes);
  }

  /** A job with hashed columns refuses {@code l1}. */
  static OptimizerSettings removeL1(OptimizerSettings optimizer) {
    return new OptimizerSettings(
        optimizer.type(), optimizer.learningRate(), 0, optimizer.l2(), optimizer.gradientClip());
  }

  /** Returns this scenario with {@code pairCount} sink pairs. */
  Scenario withSinkPairs(int pairCount) {
    return withNodes(replaceSinks(config.nodes(), pairCount));
  }

  /** Returns this scenario with 3 to 5 sources, 1 to 3 pairs, and a plan that dispatches early. */
  Scenario withEarlyDispatch(RandomGenerator random) {
    List<NodeConfig> nodes =
        createNodes(random.nextInt(3, 6), random.nextInt(1, 3), config.getGroupSize());
    return withNodes(replaceSinks(nodes, random.nextInt(1, 4)))
        .withSetting(random.nextBoolean() ? "plan=lookahead" : "plan=handoff", maxQueueBytes);
  }

  /** Returns this scenario with the controller, source and sink of each index on one host. */
  Scenario withSharedHosts() {
    return withNodes(config.nodes().stream().map(Scenario::moveToSharedHost).toList());
  }

  /** Returns this scenario in three zones, with 2 or 4 sources, 1 or 2 pairs and 2 to 4 groups. */
  Scenario withZones(RandomGenerator random) {
    List<NodeConfig> nodes =
        replaceSinks(
            createNodes(random.nextBoolean() ? 2 : 4, random.nextInt(2, 5), config.getGroupSize()),
            random.nextInt(1, 3));
    Scenario scenario = withNodes(nodes.stream().map(Scenario::assignZone).toList());
    assertThat(ZoneRules.findError(scenario.config)).isEmpty();
    return scenario;
  }

  /** Each role rotates over the zones, the sinks in reverse and the processors by group. */
  static NodeConfig assignZone(NodeConfig node) {
    int index = Integer.parseInt(node.id().substring(node.id().indexOf('-') + 1));
    int position =
        node.role() == NodeRole.SINK ? -1 - index : Objects.requireNonNullElse(node.group(), index);
    return node.withZone("zone-" + Math.floorMod(position, ZoneRules.MIN_ZONE_COUNT));
  }

  private static NodeConfig moveToSharedHost(NodeConfig node) {
    if (node.role() == NodeRole.PROCESSOR) {
      return node;
    }
    int port =
        switch (node.role()) {
          case SOURCE -> 1;
          case SINK -> 2;
          default -> 3;
        };
    String address = "host" + node.id().substring(node.id().indexOf('-')) + ":" + port;
    String apiAddress = node.apiAddress() == null ? null : address + "0";
    return new NodeConfig(
        node.id(), node.role(), address, apiAddress, null, node.dataDirectory(), null);
  }

  private Scenario withNodes(List<NodeConfig> nodes) {
    return new Scenario(
        kind,
        new ClusterConfig(
            config.clusterId(),
            config.job(),
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            config.settings(),
            null,
            nodes),
        maxQueueBytes);
  }

  static List<NodeConfig> replaceSinks(List<NodeConfig> original, int pairCount) {
    List<NodeConfig> nodes = new ArrayList<>(original);
    nodes.removeIf(node -> node.role() == NodeRole.SINK);
    addNodes(nodes, NodeRole.SINK, 2 * pairCount, 1);
    return nodes;
  }

  public static List<NodeConfig> createNodes(int sourceCount, int groupCount, int groupSize) {
    List<NodeConfig> nodes = new ArrayList<>();
    addNodes(nodes, NodeRole.CONTROLLER, 3, groupSize);
    addNodes(nodes, NodeRole.SOURCE, sourceCount, groupSize);
    addNodes(nodes, NodeRole.SINK, 2, groupSize);
    addNodes(nodes, NodeRole.PROCESSOR, groupCount * groupSize, groupSize);
    return nodes;
  }

  static <T> T pickElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Override
  public String toString() {
    return "%s, code %d+%d, %d processors, %d sources, %s, %s, %s loss, queues of %d bytes"
        .formatted(
            kind,
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.getNodes(NodeRole.PROCESSOR).size(),
            config.getNodes(NodeRole.SOURCE).size(),
            config.settings(),
            config.job().optimizer().type(),
            config.job().loss(),
            maxQueueBytes);
  }

  static Job drawJob(RandomGenerator random) {
    int featureCount = random.nextInt(1, 7);
    OptimizerSettings.Type type = pickElement(random, List.of(OptimizerSettings.Type.values()));
    double l1 = type == OptimizerSettings.Type.FTRL ? 1e-3 : 0;
    return new Job(
        IntStream.range(0, featureCount)
            .mapToObj(
                index -> new Feature("x" + index, random.nextGaussian(), random.nextDouble(0.5, 2)))
            .toList(),
        random.doubles(featureCount, -1, 1).boxed().toList(),
        random.nextGaussian(),
        pickElement(random, List.of(Loss.values())),
        new OptimizerSettings(type, 0.01, l1, random.nextBoolean() ? 0 : 1e-3, 100),
        pickElement(random, List.of(1, 5, 20, 50)));
  }

  private static void addNodes(List<NodeConfig> nodes, NodeRole role, int count, int groupSize) {
    for (int index = 0; index < count; index++) {
      nodes.add(createNode(role, index, groupSize));
    }
  }

  static NodeConfig createNode(NodeRole role, int index, int groupSize) {
    String id = role.name().toLowerCase(Locale.ROOT) + "-" + index;
    Integer group = role == NodeRole.PROCESSOR ? Integer.valueOf(index / groupSize) : null;
    String apiAddress = Members.isMemberRole(role) ? id + ":2" : null;
    return new NodeConfig(id, role, id + ":1", apiAddress, null, Path.of(id), group);
  }

  Scenario withLimits(long maxBacklogBytes, long newMaxQueueBytes) {
    return withSetting("backlog.max_bytes=" + maxBacklogBytes, newMaxQueueBytes);
  }

  private Scenario withSetting(String assignment, long newMaxQueueBytes) {
    return new Scenario(
        kind,
        new ClusterConfig(
            config.clusterId(),
            config.job(),
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            SettingsFormat.applyAssignments(config.settings(), List.of(assignment)),
            null,
            config.nodes()),
        newMaxQueueBytes);
  }
}
