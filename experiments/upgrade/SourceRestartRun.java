package io.ecstream.bench.chaos;

import io.ecstream.bench.measure.Timeline;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.verify.check.Violations;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;

/**
 * Kills and restarts two sources in turn, under the clients of {@code ecstream chaos}. The script
 * {@code measure-restarts} starts it.
 */
public final class SourceRestartRun {
  /** The part of a step that counts as the kill. A source needs longer than this to start. */
  private static final long KILL_PHASE_NANOS = 700_000_000;

  private SourceRestartRun() {}

  /** Takes the command, the cluster, the rate, and for each restart the seconds to wait before it. */
  public static void main(String[] arguments) throws Exception {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[1]));
    ChaosSpec spec =
        new ChaosSpec(List.of(), Duration.ZERO, Double.parseDouble(arguments[2]), 0.1, 1, true);
    Violations violations = new Violations();
    try (Clients clients = new Clients(cluster.getConfig(), spec, violations)) {
      clients.startSteadyLoad();
      Timeline output = clients.getSubscriber().getTimeline();
      for (int index = 3; index < arguments.length; index++) {
        Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[index])));
        List<String> sourceId = List.of("source-" + index % 2);
        LocalTime killTime = LocalTime.now();
        long killNanos = clients.getClock().getNanos();
        cluster.killNodes(sourceId);
        // Unlike this JVM, the command gives the node its ahead-of-time cache.
        new ProcessBuilder(arguments[0], "cluster", "start", arguments[1])
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
        new ClusterProbe(cluster).awaitRecovery();
        clients.awaitResults();
        long endNanos = clients.getClock().getNanos();
        Thread.sleep(200); // The timeline completes the last interval.
        long returnNanos = killNanos + KILL_PHASE_NANOS;
        System.out.printf(
            Locale.ROOT,
            "%tT.%<tL %s after %2s s: kill gap %3.0f latency %3.0f, return gap %3.0f latency %3.0f%n",
            killTime,
            sourceId.getFirst(),
            arguments[index],
            output.getMaxGapMillis(killNanos, returnNanos),
            output.getMaxLatencyMillis(killNanos, returnNanos),
            output.getMaxGapMillis(returnNanos, endNanos),
            output.getMaxLatencyMillis(returnNanos, endNanos));
      }
      clients.drainLoad();
      System.out.printf(
          "%d results checked, violations %s%n",
          clients.checkHistory(), violations.describeViolations());
    }
    System.exit(violations.describeViolations().isEmpty() ? 0 : 1);
  }
}
