package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The one batching point, and the one flow control. Requests wait in a {@link FairQueue}, and leave
 * it in runs as far as the {@link CreditBalance} and the bound on uncommitted bytes allow. A run
 * closes at once unless the previous one is recent, so it grows with the load (journal/runs.md).
 */
final class RunBuilder {
  /** Covers 60 ms of commit latency at 500 MB/s, and takes a link of 1 Gbit/s about 250 ms. */
  static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

  /** Keeps the commit, which holds every request's cursor, within the limit of a command. */
  private static final int MAX_RANGE_BYTES = 1 << 20;

  /**
   * A flood's run interval thus reaches the refill period if polls are late a third of the time.
   */
  private static final int DEFERRAL_PER_POLL_DELAY = 2;

  private final FairQueue queue;
  private final RunSizer sizer;
  private final RunPacer pacer;
  private final CreditBalance credit;
  private final Predicate<AdmittedRequest> tryDiscard;

  private long closeNanos;
  private long arrivedBytes;
  private long minIntervalNanos;
  private long uncommittedBytes;
  private boolean wasThrottled;
  private boolean isAwaitingCredit;
  private long pollNanos;

  /** The total delay of the polls since the last run, while {@link #isAwaitingCredit}. */
  private long pollDelayNanos;

  /** {@code tryDiscard} disposes of a request that needs no commit any more. */
  RunBuilder(
      int sourceCount, CreditBalance credit, Predicate<AdmittedRequest> tryDiscard, long nowNanos) {
    queue = new FairQueue(nowNanos);
    sizer = new RunSizer(nowNanos);
    pacer = new RunPacer(nowNanos);
    this.credit = credit;
    this.tryDiscard = tryDiscard;
    setSourceCount(sourceCount);
    closeNanos = nowNanos - pacer.getIntervalNanos(true);
  }

  void setSourceCount(int sourceCount) {
    pacer.setSourceCount(sourceCount);
    credit.setPacedSourceCount(pacer.getPacedSourceCount());
  }

  /** See {@link OutagePacing}. */
  void setMinInterval(long intervalNanos) {
    minIntervalNanos = intervalNanos;
    sizer.setMinInterval(intervalNanos);
  }

  void addRequest(AdmittedRequest request) {
    queue.addRequest(request);
    arrivedBytes += request.prepared().getPayloadBytes();
  }

  /**
   * Returns the requests of each run that is due: all that may leave once the interval has elapsed,
   * and before that one run whenever the bytes of a full one have arrived. Queued bytes would not
   * do, because a throttled queue is always long.
   */
  List<List<AdmittedRequest>> takeRuns(long endOffset, boolean isUpdateChainBehind, long nowNanos) {
    credit.updateMeans(endOffset, nowNanos);
    sizer.updateSize(nowNanos);
    pacer.updateRate(endOffset, nowNanos);
    if (isAwaitingCredit) {
      pollDelayNanos += Math.max(0, nowNanos - pollNanos - BUSY_POLL_INTERVAL_NANOS);
    }
    pollNanos = nowNanos;
    boolean hasIntervalElapsed =
        nowNanos - closeNanos
            >= Math.max(minIntervalNanos, pacer.getIntervalNanos(isUpdateChainBehind));
    if (queue.findFirst() == null
        || (!hasIntervalElapsed && arrivedBytes < sizer.getFullRunBytes())) {
      return List.of();
    }
    queue.removeIdleCalls(nowNanos);
    if (isRunDeferred(nowNanos)) {
      wasThrottled = true;
      return List.of();
    }
    isAwaitingCredit = false;
    credit.refillBalance(endOffset, nowNanos);
    List<List<AdmittedRequest>> runs = new ArrayList<>();
    while (hasIntervalElapsed || arrivedBytes >= sizer.getFullRunBytes()) {
      List<AdmittedRequest> run = takeRun();
      if (run.isEmpty()) {
        break;
      }
      runs.add(run);
      closeNanos = nowNanos;
      pollDelayNanos = 0;
      arrivedBytes =
          queue.findFirst() == null ? 0 : Math.max(0, arrivedBytes - sizer.getFullRunBytes());
    }
    return runs;
  }

  /**
   * Each run costs every node CPU time, whatever its size. So a source whose polls are late, for
   * lack of CPU, sends a flood in fewer and larger runs. Any other source does not, because such
   * bursts lower the output of a saturated link
   * (journal/bugs/latency/overload-without-spare-cpu.md).
   */
  private boolean isRunDeferred(long nowNanos) {
    long intervalNanos = pacer.getFloodIntervalNanos() + DEFERRAL_PER_POLL_DELAY * pollDelayNanos;
    return isAwaitingCredit
        && !isFirstRequestSparse()
        && arrivedBytes < sizer.getFullRunBytes()
        && nowNanos - closeNanos < Math.min(intervalNanos, credit.getRefillPeriodNanos());
  }

  private boolean isFirstRequestSparse() {
    AdmittedRequest request = queue.findFirst();
    return request != null && (request.isSparse() || queue.isFirstBelowShare());
  }

  private List<AdmittedRequest> takeRun() {
    List<AdmittedRequest> run = new ArrayList<>();
    long runBytes = 0;
    int rangeBytes = 0;
    for (AdmittedRequest request = queue.findFirst();
        request != null
            && runBytes < sizer.getFullRunBytes()
            && rangeBytes < MAX_RANGE_BYTES
            && uncommittedBytes < MAX_UNCOMMITTED_BYTES;
        request = queue.findFirst()) {
      int payloadBytes = request.prepared().getPayloadBytes();
      if (!tryDiscard.test(request)) {
        if (!credit.tryTakeEvents(request.getRange().getEventCount(), isFirstRequestSparse())) {
          isAwaitingCredit = credit.tryReportThrottling(pollNanos);
          wasThrottled |= isAwaitingCredit;
          break;
        }
        run.add(request);
        runBytes += Math.max(payloadBytes, request.getRange().getResultBytes());
        rangeBytes += request.getRange().getSerializedSize();
        uncommittedBytes += payloadBytes;
      }
      queue.removeFirst();
    }

    return run;
  }

  /** Call for each request of a run when its outcome is known. */
  void finishRequest(AdmittedRequest request) {
    int payloadBytes = request.prepared().getPayloadBytes();
    uncommittedBytes -= payloadBytes;
    sizer.recordFinishedRequest(payloadBytes, request.getRange().getEventCount());
  }

  int countWaitingCalls() {
    return queue.countWaitingCalls();
  }

  /** Returns whether a request has waited for scoring credit since the previous call. */
  boolean takeThrottledFlag() {
    boolean flag = wasThrottled;
    wasThrottled = false;
    return flag;
  }
}
