package io.ecstream.client;

import io.ecstream.protocol.AdaptiveTimeout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Chooses a producer's source. Confined to the I/O thread.
 *
 * <p>Each producer tries the alternatives in its own random order, so the producers of a failed
 * source spread over all others. The timeouts are adaptive, because under an overload every source
 * is slow and each failover adds load.
 */
final class SourceSelector {
  private static final long MIN_LAG_TIMEOUT_MILLIS = 250;
  private static final long MIN_RETURN_DELAY_MILLIS = 3_000;

  /** Exceeds a TCP retransmission timeout and a round-trip probe of BBR, 200 ms each. */
  private static final long EARLY_RETURN_DELAY_MILLIS = 500;

  private static final long NOT_SLOW = -1;

  private final SourceStream preferredStream;

  /** The source that the producer has left most recently is last. */
  private final List<SourceStream> candidates;

  private final AdaptiveTimeout inactivityTimeout =
      new AdaptiveTimeout(NodeChannels.INACTIVITY_TIMEOUT_MILLIS, 3, 5_000);
  private final AdaptiveTimeout lagTimeout = new AdaptiveTimeout(MIN_LAG_TIMEOUT_MILLIS, 7, 10_000);
  private final AdaptiveTimeout returnDelay =
      new AdaptiveTimeout(MIN_RETURN_DELAY_MILLIS, 4, 60_000);
  private final LagMeter lagMeter = new LagMeter();
  private SourceStream activeStream;
  private long slowSinceMillis = NOT_SLOW;
  private long returnedMillis = -MIN_RETURN_DELAY_MILLIS;
  private long leftPreferredMillis;
  private boolean returnsEarly;

  SourceSelector(List<SourceStream> streams, int preferredIndex) {
    preferredStream = streams.get(preferredIndex);
    activeStream = preferredStream;
    candidates = new ArrayList<>(streams);
    Collections.shuffle(candidates);
  }

  SourceStream getActiveStream() {
    return activeStream;
  }

  /** Marks the active source as slow if commits lag and another source is usable. */
  void checkLag(long committedSequence, long endSequence, long nowMillis) {
    long lagMillis = lagMeter.measureLagMillis(committedSequence, endSequence, nowMillis);
    if (!isSlow() && lagMillis >= getLagTimeoutMillis(nowMillis)) {
      slowSinceMillis = nowMillis;
    }
    if (isSlow() && findAlternative(SourceStream::isUsable).isEmpty()) {
      clearLag();
    }
  }

  /** Forgets a lag that the active source has not caused. */
  void clearLag() {
    lagMeter.clearTarget();
    slowSinceMillis = NOT_SLOW;
  }

  /** Returns the source to which the uncommitted requests must be resent now, if any. */
  Optional<SourceStream> findFailoverTarget(boolean isStalled, long nowMillis) {
    boolean isDrainOverdue =
        isSlow() && nowMillis - slowSinceMillis >= getLagTimeoutMillis(nowMillis);
    boolean hasFailed =
        !activeStream.isUsable()
            && !activeStream.isResponsePending(inactivityTimeout.getTimeout(nowMillis));
    if (!isStalled && !isDrainOverdue && !hasFailed) {
      return activeStream.isDelayed() ? findAlternative(SourceStream::isUsable) : Optional.empty();
    }
    boolean acceptsUnhealthy = isStalled && !activeStream.isResponsive();
    return findAlternative(SourceStream::isUsable)
        .or(() -> findAlternative(stream -> acceptsUnhealthy && stream.isResponsive()))
        // A new call to the same source recovers a lost response.
        .or(() -> Optional.of(activeStream).filter(SourceStream::isUsable));
  }

  /** Returns the source to move to once the active one has answered every request, if any. */
  Optional<SourceStream> findMoveTarget(long nowMillis) {
    if (!activeStream.equals(preferredStream)
        && Math.min(preferredStream.getUsableMillis(), nowMillis - leftPreferredMillis)
            >= (returnsEarly ? EARLY_RETURN_DELAY_MILLIS : returnDelay.getTimeout(nowMillis))) {
      return Optional.of(preferredStream);
    }
    return isSlow() ? findAlternative(SourceStream::isUsable) : Optional.empty();
  }

  void selectStream(SourceStream target, long nowMillis) {
    if (activeStream.isOpen() && !activeStream.isResponsive()) {
      inactivityTimeout.recordExpiry(nowMillis);
    } else if (isSlow()) {
      (isReturnRecent(nowMillis) ? returnDelay : lagTimeout).recordExpiry(nowMillis);
    } else if (activeStream.isUsable()
        && !activeStream.equals(target)
        && target.equals(preferredStream)) {
      returnedMillis = nowMillis;
    }
    if (activeStream.equals(preferredStream)) {
      leftPreferredMillis = nowMillis;
      returnsEarly = activeStream.isDelayed() && !isReturnRecent(nowMillis);
    }
    candidates.remove(activeStream);
    candidates.add(activeStream);
    activeStream = target;
    clearLag();
  }

  /** After a return the minimum applies, because the previous source was fast enough. */
  private long getLagTimeoutMillis(long nowMillis) {
    return isReturnRecent(nowMillis) ? MIN_LAG_TIMEOUT_MILLIS : lagTimeout.getTimeout(nowMillis);
  }

  private boolean isReturnRecent(long nowMillis) {
    return activeStream.equals(preferredStream)
        && nowMillis - returnedMillis < MIN_RETURN_DELAY_MILLIS;
  }

  private boolean isSlow() {
    return slowSinceMillis != NOT_SLOW;
  }

  private Optional<SourceStream> findAlternative(Predicate<SourceStream> condition) {
    return candidates.stream()
        .filter(stream -> !stream.equals(activeStream) && condition.test(stream))
        .findFirst();
  }
}
