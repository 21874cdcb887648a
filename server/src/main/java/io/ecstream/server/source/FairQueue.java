package io.ecstream.server.source;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing of requests, with one flow per call. Calls with waiting requests get
 * equal shares of the bytes, and a call that uses less than its share goes first. A call keeps the
 * share that it has recently left unused, so that a short burst does not count as a flood.
 */
final class FairQueue {
  /** An unused share expires exponentially with this time constant. */
  private static final double SHARE_TIME_CONSTANT_NANOS = 1e9;

  /** An expiry visits every call, so each group of this many delays the next by 1 ms. */
  private static final int CALLS_PER_EXPIRY_MILLI = 128;

  private record Entry(long index, AdmittedRequest request) {}

  private static final class Flow {
    final Queue<Entry> entries = new ArrayDeque<>();

    /** The virtual time, in bytes per call, at which the call's next request is due. */
    double startTag;
  }

  private final Queue<Flow> waitingFlows =
      new PriorityQueue<>(
          Comparator.<Flow>comparingDouble(flow -> flow.startTag)
              .thenComparingLong(flow -> flow.entries.element().index()));
  private final Map<ProduceCall, Flow> flowsByCall = new HashMap<>();
  private double virtualTime;

  /** Follows {@link #virtualTime} with a lag. No waiting flow has a lower start tag. */
  private double minStartTag;

  /** The bytes of all calls, and the advance of {@link #virtualTime}. Both decay like a share. */
  private double servedBytes;

  private double shareBytes;
  private long expiryNanos;
  private long nextIndex;

  FairQueue(long nowNanos) {
    expiryNanos = nowNanos;
  }

  void addRequest(AdmittedRequest request) {
    Flow flow = flowsByCall.computeIfAbsent(request.call(), _ -> new Flow());
    flow.entries.add(new Entry(nextIndex++, request));
    if (flow.entries.size() == 1) {
      flow.startTag = Math.max(minStartTag, flow.startTag);
      waitingFlows.add(flow);
    }
  }

  /**
   * Returns the recent bytes of all calls, in multiples of what each continuously waiting call got.
   * So a call that uses half of its share counts as half. Returns 0 if the last removal emptied the
   * queue, since later requests wait only for the next run.
   */
  int countWaitingCalls() {
    long shareCount = Math.round(servedBytes / Math.max(1, shareBytes));
    return servedBytes == 0 ? 0 : Math.clamp(shareCount, waitingFlows.size(), flowsByCall.size());
  }

  @Nullable AdmittedRequest findFirst() {
    return waitingFlows.isEmpty() ? null : waitingFlows.element().entries.element().request();
  }

  /** Returns whether the call of the first request, which must exist, has an unused share. */
  boolean isFirstBelowShare() {
    return waitingFlows.element().startTag < virtualTime;
  }

  void removeFirst() {
    Flow flow = waitingFlows.remove();
    int payloadBytes = flow.entries.remove().request().prepared().getPayloadBytes();
    servedBytes += payloadBytes;
    shareBytes += Math.max(0, flow.startTag - virtualTime);
    virtualTime = Math.max(virtualTime, flow.startTag);
    flow.startTag += payloadBytes;
    if (!flow.entries.isEmpty()) {
      waitingFlows.add(flow);
    } else if (waitingFlows.isEmpty()) {
      virtualTime = 0;
      minStartTag = 0;
      servedBytes = 0;
      shareBytes = 0;
      flowsByCall.clear();
    }
  }

  /** Expires unused shares, and forgets the idle calls that have used no later one. */
  void removeIdleCalls(long nowNanos) {
    if (nowNanos - expiryNanos
        < TimeUnit.MILLISECONDS.toNanos(flowsByCall.size() / CALLS_PER_EXPIRY_MILLI)) {
      return;
    }
    double decay = StrictMath.exp((double) (expiryNanos - nowNanos) / SHARE_TIME_CONSTANT_NANOS);
    expiryNanos = nowNanos;
    servedBytes *= decay;
    shareBytes *= decay;
    minStartTag = applyDecay(minStartTag, decay);
    // applyDecay is monotonic, so the heap stays ordered by startTag.
    waitingFlows.forEach(flow -> flow.startTag = applyDecay(flow.startTag, decay));
    flowsByCall.values().removeIf(flow -> flow.entries.isEmpty() && flow.startTag <= minStartTag);
  }

  private double applyDecay(double startTag, double decay) {
    return startTag < virtualTime ? virtualTime - decay * (virtualTime - startTag) : startTag;
  }
}
