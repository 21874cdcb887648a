package io.ecstream.bench.generator;

import io.ecstream.bench.generator.ControlConnection.Report;
import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadGenerator.AcknowledgedRequest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Passes the generators' reports to a listener, with the acknowledgements in the order of their
 * times, which the measurement of gaps needs. Thread-safe.
 */
final class ReportMerger {
  private final LoadGenerator.Listener listener;
  private final long[] reportedNanos;
  private final PriorityQueue<AcknowledgedRequest> pending =
      new PriorityQueue<>(Comparator.comparingLong(AcknowledgedRequest::timeNanos));

  ReportMerger(int generatorCount, LoadGenerator.Listener listener) {
    this.listener = listener;
    reportedNanos = new long[generatorCount];
    Arrays.fill(reportedNanos, Long.MIN_VALUE);
  }

  synchronized void addReport(int generatorIndex, Report report) {
    report.sentCountByProducer().forEach(listener::recordSend);
    pending.addAll(report.acknowledgements());
    reportedNanos[generatorIndex] = report.timeNanos();
    long completeNanos = Arrays.stream(reportedNanos).min().orElseThrow();
    while (!pending.isEmpty() && pending.element().timeNanos() <= completeNanos) {
      listener.recordAcknowledgement(pending.remove());
    }
  }
}
