package io.ecstream.bench.generator;

import io.ecstream.bench.generator.ControlConnection.ClockReply;
import io.ecstream.bench.generator.ControlConnection.ClockRequest;
import io.ecstream.bench.generator.ControlConnection.Report;
import io.ecstream.bench.load.ClusterProducers;
import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadGenerator.AcknowledgedRequest;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.LocalGenerator;
import io.ecstream.bench.measure.ProcessUsage;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.verify.workload.Dataset;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the share of one run's load that a checker assigns, on the checker's clock.
 *
 * @param csvData the rows of the checker's CSV, if it has one
 */
public record GeneratorProcess(
    ClusterConfig config, @Nullable Dataset csvData, Consumer<String> progress) {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(50);
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(200);

  /** Returns when the checker has ended the run. */
  public void generateLoad(InetSocketAddress checkerAddress)
      throws IOException, InterruptedException, ExecutionException {
    String checkerName = checkerAddress.getHostString() + ":" + checkerAddress.getPort();
    progress.accept("waiting for the checker at " + checkerName);
    try (ControlConnection connection = connectToChecker(checkerAddress)) {
      GeneratorShare assignment = connection.receiveMessage(GeneratorShare.class);
      if (!assignment.clusterId().equals(config.clusterId())) {
        throw new IllegalArgumentException(
            "--config names cluster %s, but the checker measures %s; use its cluster.yaml"
                .formatted(config.clusterId(), assignment.clusterId()));
      }
      LoadSpec load = assignment.createLoad(selectDataset(assignment.dataName()));
      Workload workload = load.createWorkload(config.job());
      if (workload.computeChecksum() != assignment.workloadChecksum()) {
        throw new IllegalArgumentException(
            "the rows differ from the checker's (%s); use the same release, job, --input and --zipf-streams"
                .formatted(assignment.dataName()));
      }
      List<Integer> indexes =
          load.selectProducers(assignment.generatorIndex(), assignment.generatorCount());
      try (ClusterProducers producers =
              ClusterProducers.open(ClientConfigs.create(config), indexes, load.connectionCount());
          LoadGenerator generator = new LocalGenerator(load, workload, producers, indexes)) {
        progress.accept(
            "generator %d sends as %d producers"
                .formatted(assignment.generatorIndex(), indexes.size()));
        followChecker(connection, generator);
      }
    } catch (IOException e) {
      throw new IOException(
          "the connection to the checker at %s failed: %s".formatted(checkerName, e.getMessage()),
          e);
    }
  }

  private Dataset selectDataset(String name) {
    if (csvData != null) {
      return csvData;
    }
    return Stream.of(SyntheticData.values())
        .filter(data -> data.getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the checker reads " + name + "; name a copy of it with --input"));
  }

  private static ControlConnection connectToChecker(InetSocketAddress address)
      throws IOException, InterruptedException {
    RunClock timeout = RunClock.startAfter(ControlConnection.CONNECT_TIMEOUT.toNanos());
    while (true) {
      try {
        return new ControlConnection(new Socket(address.getHostString(), address.getPort()));
      } catch (ConnectException e) {
        if (timeout.getNanos() >= 0) {
          throw e;
        }
        Thread.sleep(RECONNECT_INTERVAL);
      }
    }
  }

  private static void followChecker(ControlConnection connection, LoadGenerator generator)
      throws IOException, InterruptedException, ExecutionException {
    ClockOffset offset = new ClockOffset();
    ReportBuffer buffer = new ReportBuffer();
    RunClock clock = null;
    while (true) {
      long sendNanos = System.nanoTime();
      connection.sendMessage(new ClockRequest());
      ClockReply reply = connection.receiveMessage(ClockReply.class);
      offset.addReading(sendNanos, reply.nowNanos(), System.nanoTime());
      if (reply.hasEnded()) {
        return;
      }
      Long checkerOriginNanos = reply.originNanos();
      if (checkerOriginNanos != null) {
        long originNanos = checkerOriginNanos - offset.getOffsetNanos();
        if (clock == null) {
          clock = new RunClock(originNanos);
          generator.startSending(clock, buffer);
        }
        clock.setOriginNanos(originNanos);
        connection.sendMessage(
            buffer.takeReport(clock.getNanos(), generator.isSending(), offset.getErrorNanos()));
      }
      Thread.sleep(REPORT_INTERVAL);
    }
  }

  private static final class ReportBuffer implements LoadGenerator.Listener {
    private Map<Integer, Long> sentCountByProducer = new HashMap<>();
    private List<AcknowledgedRequest> acknowledgements = new ArrayList<>();

    @Override
    public synchronized void recordSend(int producer, long eventCount) {
      sentCountByProducer.merge(producer, eventCount, Long::sum);
    }

    @Override
    public synchronized void recordAcknowledgement(AcknowledgedRequest request) {
      acknowledgements.add(request);
    }

    Report takeReport(long timeNanos, boolean isSending, long clockErrorNanos) {
      long cpuNanos = ProcessUsage.readCpuNanos(ProcessHandle.current().pid()).orElse(0L);
      synchronized (this) {
        Report report =
            new Report(
                timeNanos,
                sentCountByProducer,
                acknowledgements,
                isSending,
                clockErrorNanos,
                cpuNanos);
        sentCountByProducer = new HashMap<>();
        acknowledgements = new ArrayList<>();
        return report;
      }
    }
  }
}
