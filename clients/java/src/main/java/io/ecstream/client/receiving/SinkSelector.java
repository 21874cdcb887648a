package io.ecstream.client.receiving;

import io.ecstream.protocol.v1.SubscribeResponse;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Keeps one Subscribe call open, and moves it to another sink when it fails, is unresponsive, lags
 * or reports that it is unhealthy. Inactivity counts only while a response is awaited.
 *
 * <p>Does no I/O, and is not thread-safe. Call {@link #poll} every 10 ms.
 */
public final class SinkSelector {
  /** A call without any message for this long suggests that its sink is paused or cut off. */
  public static final long INACTIVITY_TIMEOUT_MILLIS = 70;

  /** After this much inactivity, a new connection recovers sooner than TCP retransmission. */
  private static final long CONNECTION_TIMEOUT_MILLIS = 2_000;

  private static final long REOPEN_DELAY_MILLIS = 20;
  private static final int MAX_INACTIVITY_DOUBLINGS = 3;
  private static final long BACKOFF_RESET_MILLIS = 3_000;

  /** The connections to the sinks. */
  public interface Transport {
    /** Opens the call at the subscriber's next offset. */
    void openCall(int sinkIndex);

    /** Ends the call, if it is still open, without further responses. */
    void leaveSink(int sinkIndex, String reason);

    boolean isConnected(int sinkIndex);

    void replaceConnection(int sinkIndex);
  }

  private final int sinkCount;
  private final Transport transport;
  private final SinkLagDetector lagDetector = new SinkLagDetector();
  private final ResultDelayDetector delayDetector = new ResultDelayDetector();
  private final SlowLinkDetector linkDetector = new SlowLinkDetector();
  private int sinkIndex;
  private boolean isOpen;
  private boolean isAwaitingResponse;
  private boolean isFiltered;
  private long openedMillis = -REOPEN_DELAY_MILLIS;
  private long requestedMillis;
  private int inactivityDoublingCount;

  public SinkSelector(int sinkCount, int firstSinkIndex, Transport transport) {
    this.sinkCount = sinkCount;
    this.sinkIndex = firstSinkIndex;
    this.transport = transport;
  }

  /** Returns the offset at which {@code response} starts. */
  public static long getStartOffset(SubscribeResponse response) {
    if (response.hasFiltered()) {
      return response.getFiltered().getStartOffset();
    }
    return response.getBatchesCount() > 0
        ? response.getBatches(0).getFirstOffset()
        : response.getNextOffset();
  }

  /** Returns false for the heartbeat of a sink that cannot make progress. */
  public static boolean showsProgress(SubscribeResponse response) {
    return response.getIsHealthy()
        || response.getBatchesCount() > 0
        || getStartOffset(response) < response.getNextOffset();
  }

  public int getSinkIndex() {
    return sinkIndex;
  }

  /** Starts to await a response, and returns false if one is awaited or no call is open. */
  public boolean tryAwaitResponse(long nowMillis) {
    if (!isOpen || isAwaitingResponse) {
      return false;
    }
    isAwaitingResponse = true;
    requestedMillis = nowMillis;
    return true;
  }

  public void poll(long nowMillis) {
    if (!isOpen) {
      openCallIfDue(nowMillis);
      return;
    }
    if (nowMillis - openedMillis >= BACKOFF_RESET_MILLIS) {
      inactivityDoublingCount = 0;
    }
    if (isFiltered) {
      // Heartbeats are less frequent, and hundreds of subscribers would reconnect at once.
      inactivityDoublingCount = Math.max(1, inactivityDoublingCount);
    }
    long inactivityMillis = isAwaitingResponse ? nowMillis - requestedMillis : 0;
    if (inactivityMillis >= CONNECTION_TIMEOUT_MILLIS) {
      transport.replaceConnection(sinkIndex);
      switchSink("no heartbeat", nowMillis);
    } else if (inactivityMillis >= INACTIVITY_TIMEOUT_MILLIS << inactivityDoublingCount
        && hasAlternative()) {
      // A large response on a slow link looks like inactivity, so repeated timeouts get longer.
      inactivityDoublingCount = Math.min(MAX_INACTIVITY_DOUBLINGS, inactivityDoublingCount + 1);
      transport.replaceConnection(sinkIndex);
      switchSink("no heartbeat", nowMillis);
    }
  }

  /**
   * Handles a response whose results the caller has taken.
   *
   * @param isApplicationBehind whether the application is the cause of any delay
   */
  public void handleResponse(
      SubscribeResponse response, long nextOffset, boolean isApplicationBehind, long nowMillis) {
    isAwaitingResponse = false;
    isFiltered |= response.hasFiltered();
    if (!showsProgress(response)) {
      if (nowMillis - openedMillis >= INACTIVITY_TIMEOUT_MILLIS && hasAlternative()) {
        switchSink("reports that it cannot make progress", nowMillis);
      }
    } else if (isApplicationBehind) {
      restartMeasurements();
    } else if (lagDetector.recordResponse(nextOffset, response.getEndOffset(), nowMillis)
        && hasAlternative()) {
      switchSink("results lag behind the commits", nowMillis);
    } else if (delayDetector.recordResponse(response, nowMillis) && hasAlternative()) {
      switchSink("results are suddenly delayed", nowMillis);
    } else if (linkDetector.recordResponse(response, nowMillis) && hasAlternative()) {
      switchSink("its link is slower than the results", nowMillis);
    }
  }

  /** Moves to the next sink; call it when the call has ended. */
  public void switchSink(String reason, long nowMillis) {
    isOpen = false;
    isAwaitingResponse = false;
    transport.leaveSink(sinkIndex, reason);
    sinkIndex = findConnectedAlternative().orElse((sinkIndex + 1) % sinkCount);
    openCallIfDue(nowMillis);
  }

  private boolean hasAlternative() {
    return findConnectedAlternative().isPresent();
  }

  private OptionalInt findConnectedAlternative() {
    return IntStream.range(1, sinkCount)
        .map(step -> (sinkIndex + step) % sinkCount)
        .filter(transport::isConnected)
        .findFirst();
  }

  private void openCallIfDue(long nowMillis) {
    if (nowMillis - openedMillis >= REOPEN_DELAY_MILLIS) {
      isOpen = true;
      openedMillis = nowMillis;
      restartMeasurements();
      transport.openCall(sinkIndex);
    }
  }

  private void restartMeasurements() {
    lagDetector.restartMeasurement();
    delayDetector.restartMeasurement();
    linkDetector.restartMeasurement();
  }
}
