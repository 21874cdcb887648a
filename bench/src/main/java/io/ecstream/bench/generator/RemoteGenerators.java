package io.ecstream.bench.generator;

import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/** The {@link GeneratorProcess}es that send the load of this checker. */
public final class RemoteGenerators implements LoadGenerator {
  private static final int POLL_INTERVAL_MILLIS = 100;

  /** The address at which the checker waits for {@code generatorCount} generators. */
  public record Spec(InetSocketAddress listenAddress, int generatorCount) {}

  /**
   * One generator after the warm-up.
   *
   * @param clockErrorMillis the most by which its clock can have been behind the checker's
   */
  public record Figures(String host, double clockErrorMillis, double cpuCores) {}

  private final List<GeneratorSession> sessions = new ArrayList<>();
  private final TaskGroup tasks = new TaskGroup();

  private RemoteGenerators() {}

  /** Returns when every generator has connected and opened its producers. */
  public static RemoteGenerators awaitGenerators(
      Spec spec, String clusterId, LoadSpec load, Workload workload, Consumer<String> progress)
      throws IOException, InterruptedException, ExecutionException {
    RemoteGenerators generators = new RemoteGenerators();
    try (ServerSocket server = new ServerSocket()) {
      server.setReuseAddress(true);
      server.setSoTimeout(POLL_INTERVAL_MILLIS);
      server.bind(spec.listenAddress(), spec.generatorCount());
      progress.accept(
          "waiting for %d generators on port %d"
              .formatted(spec.generatorCount(), server.getLocalPort()));
      long checksum = workload.computeChecksum();
      RunClock timeout = RunClock.startAfter(ControlConnection.CONNECT_TIMEOUT.toNanos());
      for (int index = 0; index < spec.generatorCount(); index++) {
        GeneratorShare assignment =
            new GeneratorShare(index, spec.generatorCount(), clusterId, checksum, load);
        GeneratorSession session =
            new GeneratorSession(generators.acceptConnection(server, timeout), assignment);
        generators.sessions.add(session);
        generators.tasks.startTask("generator-" + index, session::serveGenerator);
      }
      while (generators.tasks.isRunning()
          && !generators.sessions.stream().allMatch(GeneratorSession::isReady)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
      return generators;
    } catch (IOException | InterruptedException | ExecutionException e) {
      generators.close();
      throw e;
    }
  }

  @Override
  public void startSending(RunClock clock, Listener listener) {
    ReportMerger merger = new ReportMerger(sessions.size(), listener);
    sessions.forEach(session -> session.startRun(clock.getOriginNanos(), merger));
  }

  @Override
  public boolean isSending() throws ExecutionException {
    throwIfFailed();
    return sessions.stream().anyMatch(GeneratorSession::isSending);
  }

  @Override
  public void throwIfFailed() throws ExecutionException {
    tasks.throwIfFailed();
  }

  /** Lets the generators exit with success, which {@link #close} alone does not. */
  public List<Figures> endRun() throws ExecutionException, InterruptedException {
    sessions.forEach(GeneratorSession::endRun);
    tasks.awaitTasks();
    return sessions.stream().map(GeneratorSession::getFigures).toList();
  }

  @Override
  public void close() {
    sessions.forEach(GeneratorSession::abortRun);
    tasks.close();
  }

  private ControlConnection acceptConnection(ServerSocket server, RunClock timeout)
      throws IOException, ExecutionException {
    while (true) {
      throwIfFailed();
      try {
        return new ControlConnection(server.accept());
      } catch (SocketTimeoutException e) {
        if (timeout.getNanos() >= 0) {
          throw new IOException(
              "only %d generators connected within %d minutes; start each with 'ecstream bench --checker'"
                  .formatted(sessions.size(), ControlConnection.CONNECT_TIMEOUT.toMinutes()),
              e);
        }
      }
    }
  }
}
