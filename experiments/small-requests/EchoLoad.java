import io.ecstream.bench.load.ClusterProducers;
import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.LocalGenerator;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.client.ClientConfig;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.workload.SyntheticData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Sends the load of {@code bench --bursts} to {@link EchoSource} processes, and prints their CPU time
 * per request. Arguments: sources, producers, connections, events/s, and seconds of warm-up.
 */
public class EchoLoad {
  private static final Duration DURATION = Duration.ofSeconds(8);

  public static void main(String[] arguments) throws Exception {
    List<Process> servers = new ArrayList<>();
    List<String> addresses = new ArrayList<>();
    for (int count = Integer.parseInt(arguments[0]); count > 0; count--) {
      Process server =
          new ProcessBuilder(
                  ProcessHandle.current().info().command().orElseThrow(),
                  "-XX:+UseZGC", "-Xms2g", "-Xmx2g", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages",
                  "-Xlog:disable", "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                  "-Djava.library.path=" + System.getProperty("java.library.path"),
                  "-cp", System.getProperty("java.class.path"), "EchoSource")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      servers.add(server);
      addresses.add("127.0.0.1:" + server.inputReader().readLine());
    }
    double rate = Double.parseDouble(arguments[3]);
    LoadSpec load =
        new LoadSpec(
            SyntheticData.FREIGHT, ReferenceKind.FORMULA, rate, rate,
            Duration.ofSeconds(Long.parseLong(arguments[4])), DURATION, 0.02, 1,
            Integer.parseInt(arguments[1]), /* producerSkew= */ 1, /* requestEvents= */ 10,
            LoadSpec.DEFAULT_SEND_INTERVAL, /* requiresUniqueIds= */ true, /* sendsBursts= */ true,
            Integer.parseInt(arguments[2]));
    List<Integer> indexes = load.selectProducers(0, 1);
    LongAdder answerCount = new LongAdder();
    try (var producers =
            ClusterProducers.open(new ClientConfig(addresses, List.of()), indexes, load.connectionCount());
        var generator =
            new LocalGenerator(
                load, load.createWorkload(SyntheticData.FREIGHT.createJob(40)), producers, indexes)) {
      RunClock clock = RunClock.startAfter(load.warmUp().toNanos());
      generator.startSending(
          clock,
          new LoadGenerator.Listener() {
            @Override
            public void recordSend(int producer, long eventCount) {}

            @Override
            public void recordAcknowledgement(LoadGenerator.AcknowledgedRequest request) {
              answerCount.increment();
            }
          });
      clock.sleepUntil(0);
      long startCount = answerCount.sum();
      long startNanos = sumCpuNanos(servers);
      clock.sleepUntil(DURATION.toNanos());
      long requestCount = answerCount.sum() - startCount;
      System.out.printf(
          "echo: %d requests/s, %.1f microseconds each%n",
          requestCount / DURATION.toSeconds(), (sumCpuNanos(servers) - startNanos) / 1e3 / requestCount);
      Thread.sleep(500);
    } finally {
      servers.forEach(Process::destroyForcibly);
    }
  }

  private static long sumCpuNanos(List<Process> servers) {
    return servers.stream()
        .mapToLong(server -> server.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
