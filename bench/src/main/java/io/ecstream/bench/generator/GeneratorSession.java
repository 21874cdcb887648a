package io.ecstream.bench.generator;

import io.ecstream.bench.generator.ControlConnection.ClockReply;
import io.ecstream.bench.generator.ControlConnection.ClockRequest;
import io.ecstream.bench.generator.ControlConnection.Report;
import java.io.IOException;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** The checker's side of the connection to one generator. */
final class GeneratorSession {
  private record Run(long originNanos, ReportMerger merger) {}

  private final ControlConnection connection;
  private final GeneratorShare assignment;
  private volatile @Nullable Run run;
  private volatile boolean hasEnded;
  private volatile boolean isReady;
  private volatile boolean isSending = true;
  private @Nullable Report firstMeasuredReport;
  private double cpuCores = Double.NaN;
  private long maxClockErrorNanos;

  GeneratorSession(ControlConnection connection, GeneratorShare assignment) {
    this.connection = connection;
    this.assignment = assignment;
  }

  /** Returns when the generator knows of {@link #endRun}, and closes the connection. */
  void serveGenerator() throws IOException {
    try (connection) {
      connection.sendMessage(assignment);
      boolean isRunning = true;
      while (isRunning) {
        isRunning = answerClockRequest();
      }
    } catch (IOException e) {
      throw new IOException(
          "generator %d on %s failed: %s; see its output"
              .formatted(assignment.generatorIndex(), connection.getPeerHost(), e.getMessage()));
    }
  }

  void startRun(long originNanos, ReportMerger merger) {
    run = new Run(originNanos, merger);
  }

  void endRun() {
    hasEnded = true;
  }

  /** Makes {@link #serveGenerator} throw, and the generator fail. */
  void abortRun() {
    IOUtils.closeQuietly(connection);
  }

  boolean isReady() {
    return isReady;
  }

  boolean isSending() {
    return isSending;
  }

  synchronized RemoteGenerators.Figures getFigures() {
    return new RemoteGenerators.Figures(
        connection.getPeerHost(), maxClockErrorNanos / 1e6, cpuCores);
  }

  /** Returns whether the run continues. */
  private boolean answerClockRequest() throws IOException {
    var _ = connection.receiveMessage(ClockRequest.class);
    Run currentRun = run;
    ClockReply reply =
        new ClockReply(
            System.nanoTime(), currentRun == null ? null : currentRun.originNanos(), hasEnded);
    connection.sendMessage(reply);
    isReady = true;
    if (currentRun != null && !reply.hasEnded()) {
      Report report = connection.receiveMessage(Report.class);
      currentRun.merger().addReport(assignment.generatorIndex(), report);
      updateFigures(report);
      isSending = report.isSending();
    }
    return !reply.hasEnded();
  }

  private synchronized void updateFigures(Report report) {
    if (report.timeNanos() < 0) {
      return;
    }
    maxClockErrorNanos = Math.max(maxClockErrorNanos, report.clockErrorNanos());
    if (firstMeasuredReport == null) {
      firstMeasuredReport = report;
    } else if (report.timeNanos() <= assignment.durationNanos()) {
      cpuCores =
          (double) (report.cpuNanos() - firstMeasuredReport.cpuNanos())
              / (double) (report.timeNanos() - firstMeasuredReport.timeNanos());
    }
  }
}
