package io.ecstream.bench.chaos;

import io.ecstream.bench.chaos.ChaosReport.Pauses;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientException;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.EnumNames;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * Runs a seeded sequence of faults against a new, running cluster under steady load. The cluster
 * must recover from each fault before the next, so that every pause has one cause.
 */
public final class ChaosRun {
  private static final double MAX_CODED_PAUSE_MILLIS = 50;
  private static final double MAX_FAILOVER_PAUSE_MILLIS = 1000;
  private static final Duration WARM_UP = Duration.ofSeconds(3);

  /** Longer than two timeline intervals, so that the last pause of a fault is complete. */
  private static final Duration SETTLING_TIME = Duration.ofMillis(300);

  private final ChaosSpec spec;
  private final FaultContext context;
  private final Map<FaultKind, Pauses> pausesByKind = new EnumMap<>(FaultKind.class);
  private String currentStep = "the warm-up";

  private ChaosRun(ChaosSpec spec, FaultContext context) {
    this.spec = spec;
    this.context = context;
  }

  public static ChaosReport runSuite(
      LocalCluster cluster, ChaosSpec spec, Consumer<String> progress) throws InterruptedException {
    ClusterConfig config = cluster.getConfig();
    Violations violations = new Violations();
    try (AdminClient admin =
            new AdminClient(ClientConfigs.createAdmin(config).withTimeout(Liveness.TIMEOUT));
        Clients clients = new Clients(config, spec, violations)) {
      SinkAudit audit =
          new SinkAudit(
              ClientConfigs.create(config).withTimeout(Liveness.TIMEOUT),
              admin,
              clients,
              violations);
      FaultContext context =
          new FaultContext(
              cluster,
              new ClusterProbe(cluster),
              clients,
              audit,
              violations,
              new Random(spec.seed()),
              progress);
      return new ChaosRun(spec, context).runAndCheck();
    }
  }

  private ChaosReport runAndCheck() throws InterruptedException {
    Violations violations = context.violations();
    try {
      context.clients().startSteadyLoad();
      context.clients().getClock().sleepUntil(WARM_UP.toNanos());
      context.clients().awaitResults();
      runPasses();
      currentStep = "the end of the run";
      context.clients().drainLoad();
      context.audit().checkReleasedOffset();
    } catch (LivenessException e) {
      violations.addViolation(e.getInvariant(), "in " + currentStep + ": " + e.getMessage());
    } catch (IOException e) {
      violations.addViolation(Invariant.NODES_RECOVER, "in " + currentStep + ": " + e);
    } catch (ExecutionException | ClientException e) {
      violations.addViolation(Invariant.CLIENTS_SEE_NO_ERROR, "in " + currentStep + ": " + e);
    }
    long checkedCount = context.clients().checkHistory();
    Map<String, Pauses> pausesByName = new LinkedHashMap<>();
    pausesByKind.forEach((kind, pauses) -> pausesByName.put(EnumNames.format(kind), pauses));
    return new ChaosReport(
        spec.seed(),
        pausesByName,
        checkedCount,
        context.audit().getComparedCount(),
        violations.describeViolations());
  }

  private void runPasses() throws IOException, ExecutionException, InterruptedException {
    // Separate, so that the order of the faults does not depend on how many choices each makes.
    Random orderRandom = new Random(context.random().nextLong());
    FaultInjector injector = new FaultInjector(context);
    List<FaultKind> kinds = new ArrayList<>(spec.faults());
    for (int pass = 0; pass == 0 || !hasDurationElapsed(); pass++) {
      Collections.shuffle(kinds, orderRandom);
      for (FaultKind kind : kinds) {
        if (pass == 0 || !hasDurationElapsed()) {
          context.random().setSeed(orderRandom.nextLong());
          runFault(injector, kind);
        }
      }
    }
  }

  private boolean hasDurationElapsed() {
    return context.clients().getClock().getNanos() >= spec.duration().toNanos();
  }

  private void runFault(FaultInjector injector, FaultKind kind)
      throws IOException, ExecutionException, InterruptedException {
    Clients clients = context.clients();
    LocalTime time = LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.MILLIS);
    currentStep = EnumNames.format(kind) + " at " + time;
    context.progress().accept(currentStep);
    // Without the audit's subscription, payload is released also while a sink is down.
    if (context.random().nextInt(3) > 0 && kind != FaultKind.FLOOD) {
      context.audit().retainResults();
    }
    long startNanos = clients.getClock().getNanos();
    injector.injectFault(kind);
    context.probe().awaitRecovery();
    // During a long fault, the audit's results can fill the backlog, and the sources refuse events.
    if (context.probe().readBacklogBytes() > context.getConfig().settings().maxBacklogBytes() / 4) {
      context.audit().compareAndRetainAgain();
    }
    clients.awaitResults();
    long endNanos = clients.getClock().getNanos() + SETTLING_TIME.toNanos() / 2;
    Thread.sleep(SETTLING_TIME);
    clients.awaitResults();
    recordPauses(kind, startNanos, endNanos);
    context.audit().compareAndRelease();
    clients.closeAddedProducers();
    Thread.sleep(SETTLING_TIME);
  }

  private void recordPauses(FaultKind kind, long startNanos, long endNanos) {
    double ackPauseMillis =
        context.clients().getSteadyProducers().stream()
            .mapToDouble(
                producer -> producer.getAcknowledgements().getMaxGapMillis(startNanos, endNanos))
            .max()
            .orElseThrow();
    double outputPauseMillis =
        context.clients().getSubscriber().getTimeline().getMaxGapMillis(startNanos, endNanos);
    pausesByKind.merge(kind, new Pauses(1, ackPauseMillis, outputPauseMillis), Pauses::mergeWith);
    String text =
        String.format(
            Locale.ROOT,
            "acknowledgements paused for %.0f ms, output for %.0f ms",
            ackPauseMillis,
            outputPauseMillis);
    context.progress().accept("  recovered; " + text);
    if (!spec.checksPauses()) {
      return;
    }
    if (kind.getPauseLimit() == FaultKind.PauseLimit.CODED
        && outputPauseMillis > MAX_CODED_PAUSE_MILLIS) {
      context.violations().addViolation(Invariant.OUTPUT_HAS_NO_PAUSE, currentStep + ": " + text);
    }
    if (kind.getPauseLimit() == FaultKind.PauseLimit.FAILOVER
        && Math.max(ackPauseMillis, outputPauseMillis) > MAX_FAILOVER_PAUSE_MILLIS) {
      context.violations().addViolation(Invariant.FAILOVER_IS_PROMPT, currentStep + ": " + text);
    }
  }
}
