package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded losses of input, each followed by a skip, restarts and the return of an earlier disk. */
final class SkipLostScenarioTest {
  private static final int SEED_COUNT = Integer.getInteger("skip.seed.count", 48);
  private static final int CHANGE_COUNT = 20;
  private static final List<Loss> LOSSES = List.of(Loss.values());
  private static final List<Plan> PLANS = List.of(Plan.values());
  private static final List<List<ChangeKind>> CHANGE_KINDS =
      List.of(
          List.of(),
          List.of(ChangeKind.CHANGE_KIND_IMPORT),
          List.of(ChangeKind.CHANGE_KIND_ROLLBACK, ChangeKind.CHANGE_KIND_JOB_UPDATE));

  private enum Loss {
    /** The holders are destroyed while a backlog waits for the processors. */
    BACKLOG,
    /** The holders are destroyed while they dispatch a run. */
    IN_FLIGHT,
    /** As above, and every other source and sink restarts. */
    POWER_LOSS,
    /** As above, but the other sinks had stored results that the checkpoint had not reached. */
    STORED_RESULTS
  }

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void scoresEveryEventThatIsNotSkipped(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Loss loss = LOSSES.get(seed % LOSSES.size());
    Plan plan = PLANS.get(seed / LOSSES.size() % PLANS.size());
    LossRun run = new LossRun(seed, plan, random.nextInt(2, 4), random.nextInt(1, 4));
    List<ChangeKind> changeKinds =
        CHANGE_KINDS.get(seed / (LOSSES.size() * PLANS.size()) % CHANGE_KINDS.size());
    runScenario(run, loss, changeKinds, random);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void resumesWithTheSurvivingHashedWeights(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LossRun run =
        new LossRun(
            seed,
            Plan.AUTO,
            3,
            random.nextInt(1, 3),
            scenario -> scenario.withHashedColumns(random));
    List<ChangeKind> changeKinds =
        seed < LOSSES.size() ? List.of() : List.of(ChangeKind.CHANGE_KIND_ROLLBACK);
    runScenario(run, LOSSES.get(seed % LOSSES.size()), changeKinds, random);
  }

  private static void runScenario(
      LossRun run, Loss loss, List<ChangeKind> changeKinds, SplittableRandom random) {
    SkipChecker checker = new SkipChecker(run);
    RecordingSubscriber running = new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION);
    if (!changeKinds.isEmpty()) {
      sendChanges(run.cluster, changeKinds, 1);
    }
    run.runForMillis(random.nextLong(500));

    Map<SimulatedNode, SimulatedDisk> disks = destroyInput(run, loss);
    run.startAllNodes();
    // The sinks may have received everything before the holders were destroyed.
    long endBatch = run.getOrder().getNextBatch();
    for (int skipCount = 0; waitForLossOrCheckpoint(run, endBatch); skipCount++) {
      assertThat(skipCount).as("skips of one loss").isZero();
      var _ = checker.skipLostEvents(true);
      run.runForMillis(random.nextLong(30));
      run.cluster.pickNode(NodeRole.SOURCE, NodeRole.SINK, NodeRole.CONTROLLER).restart();
    }
    run.runForMillis(1000);
    SimulatedNode returning = Scenario.pickElement(random, List.copyOf(disks.keySet()));
    run.restartWithDisk(returning, Objects.requireNonNull(disks.get(returning)));
    run.runForMillis(1000);
    run.finishInput();

    checker.verifySubscriber(running);
    // Each sink in turn is the only one of its pair that serves.
    for (int index = 0; index < 2; index++) {
      for (SinkPairState pair : run.cluster.history.getState().getSinkPairs().listPairs()) {
        run.cluster.getNode(pair.getSinkIds(index)).crash();
      }
      RecordingSubscriber later = new RecordingSubscriber(run.cluster, LossRun.SUBSCRIPTION);
      checker.verifySubscriber(later);
      assertThat(later.resultsByOffset.values())
          .noneMatch(batch -> checker.isSkipped(batch.getFirstOffset()));
      assertThat(later.errors).isEmpty();
      run.startAllNodes();
      run.runForMillis(1000);
    }
    assertThat(run.listMembers()).allMatch(node -> node.payloadTracker.isEmpty());
  }

  /** Puts changes of each of the {@code kinds} in turn among the lost entries. */
  private static void sendChanges(SimulatedCluster cluster, List<ChangeKind> kinds, int token) {
    ModelChanges.sendChange(cluster, kinds.get(token % kinds.size()), token);
    if (token < CHANGE_COUNT) {
      cluster.scheduler.schedule(
          cluster.random.nextLong(300_000_000), () -> sendChanges(cluster, kinds, token + 1));
    }
  }

  private static Map<SimulatedNode, SimulatedDisk> destroyInput(LossRun run, Loss loss) {
    if (loss == Loss.BACKLOG) {
      return run.destroyNodes(run.listCopies(run.commitWithoutProcessors()));
    }
    if (loss == Loss.STORED_RESULTS) {
      return run.destroyNodes(run.listCopies(run.storeResultsWithoutCheckpoint()));
    }
    OrderedBatch entry = run.findMicroBatch(run.getOrder().getNextBatch());
    run.cluster.scheduler.runFor(Duration.ofNanos(run.cluster.random.nextLong(3_000_000)));
    if (loss == Loss.POWER_LOSS) {
      run.listMembers().forEach(SimulatedNode::crash);
    }
    return run.destroyNodes(run.listCopies(entry));
  }

  /**
   * Returns true at a reported loss, and false once the checkpoint has reached {@code endBatch}.
   */
  private static boolean waitForLossOrCheckpoint(LossRun run, long endBatch) {
    BooleanSupplier isScored = () -> run.getOrder().getCheckpoint().getNextBatch() >= endBatch;
    run.waitUntil(
        "a loss or the checkpoint",
        () -> isScored.getAsBoolean() || run.listMembers().stream().allMatch(LossRun::reportsLoss));
    return !isScored.getAsBoolean();
  }
}
