package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.IDLE_SINK_PROGRESS_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.SinkProgress;
import java.util.List;
import java.util.function.Supplier;

/**
 * Sends a sink's {@link SinkProgress} to one group of nodes. A report is due
 *
 * <ul>
 *   <li>at once, if the suspected nodes have changed, or the order has used half of the last
 *       window;
 *   <li>after the group's interval, if the sink has work or the report has changed; and
 *   <li>otherwise after the idle interval.
 * </ul>
 *
 * Each report states its own timeout, so that a receiver needs none of these rules.
 */
final class ProgressSender {
  /** One lost report, and late polls, must not expire the preceding one. */
  private static final int INTERVALS_PER_TIMEOUT = 3;

  private final Network network;
  private final Supplier<List<String>> listReceiverIds;
  private long busyIntervalNanos = SINK_PROGRESS_INTERVAL_NANOS;
  private SinkProgress lastReport = SinkProgress.getDefaultInstance();
  private long lastSendNanos;

  /** Whether the timeout of {@code lastReport} allows for the idle interval. */
  private boolean isLastReportIdle;

  ProgressSender(Network network, Supplier<List<String>> listReceiverIds) {
    this.network = network;
    this.listReceiverIds = listReceiverIds;
  }

  /**
   * The sources' credit covers a time that grows with their number, up to six, and so does this.
   */
  void scaleInterval(int sourceCount) {
    busyIntervalNanos = SINK_PROGRESS_INTERVAL_NANOS * Math.clamp(sourceCount / 2, 1, 3);
  }

  /** Call once per SINK_PROGRESS_INTERVAL_NANOS. The order ends at {@code endBatch}. */
  void sendIfDue(SinkProgress report, long endBatch, long nowNanos) {
    boolean isIdle = report.getNextBatch() >= endBatch && hasSameWindow(report);
    long intervalNanos =
        isIdle && isLastReportIdle ? IDLE_SINK_PROGRESS_INTERVAL_NANOS : busyIntervalNanos;
    // The call that is nearest to the end of the interval sends the report.
    if (nowNanos - lastSendNanos >= intervalNanos - SINK_PROGRESS_INTERVAL_NANOS / 2
        || !report.getSuspectedIdsList().equals(lastReport.getSuspectedIdsList())
        || (!isIdle
            && 2 * (endBatch - lastReport.getNextBatch()) > lastReport.getWindowBatches())) {
      sendReport(report, isIdle, nowNanos);
    }
  }

  void sendNow(SinkProgress report, long nowNanos) {
    sendReport(report, /* isIdle= */ false, nowNanos);
  }

  /** The credit of an idle sink only decays, which no source needs to know promptly. */
  private boolean hasSameWindow(SinkProgress report) {
    return report.getNextBatch() == lastReport.getNextBatch()
        && report.getWindowBatches() == lastReport.getWindowBatches()
        && report.getTrainer() == lastReport.getTrainer();
  }

  private void sendReport(SinkProgress report, boolean isIdle, long nowNanos) {
    long intervalNanos = isIdle ? IDLE_SINK_PROGRESS_INTERVAL_NANOS : busyIntervalNanos;
    int timeoutMillis = (int) NANOSECONDS.toMillis(INTERVALS_PER_TIMEOUT * intervalNanos);
    NodeMessage message =
        NodeMessage.newBuilder()
            .setSinkProgress(report.toBuilder().setTimeoutMillis(timeoutMillis))
            .build();
    listReceiverIds.get().forEach(receiverId -> network.send(receiverId, message));
    lastReport = report;
    lastSendNanos = nowNanos;
    isLastReportIdle = isIdle;
  }
}
