package io.ecstream.server.source;

import io.ecstream.server.wire.ProducerRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first seconds of a source that starts while the others commit events. Only real requests load
 * and compile all of its code, so until it has served its own producers it could not take those of
 * another source in time (journal/source-failover.md).
 */
final class SlowStart {
  /** Producers avoid a restarted source for up to 2.5 s. Their first requests then warm it up. */
  private static final long WARM_UP_NANOS = 3_500_000_000L;

  /** If another source has runs of this many producers, this one raises its weight slowly. */
  private static final int MIN_RAMP_PRODUCER_COUNT = 128;

  private static final long RAMP_DETECTION_NANOS = 500_000_000;
  private static final long RAMP_NANOS = 20_000_000_000L;

  private @Nullable Long startNanos;
  private boolean isUnderLoad;
  private boolean hasRamp;

  /** Only the first call counts, which is for the first proposal that this source applies. */
  void recordStart(boolean hasUnscoredEvents, long nowNanos) {
    if (startNanos == null) {
      startNanos = nowNanos;
      isUnderLoad = hasUnscoredEvents;
    }
  }

  void recordOtherRun(List<ProducerRange> ranges, long nowNanos) {
    if (!hasRamp && getAgeNanos(nowNanos) < RAMP_DETECTION_NANOS) {
      long producerCount = ranges.stream().map(ProducerRange::getProducerId).distinct().count();
      hasRamp = producerCount >= MIN_RAMP_PRODUCER_COUNT;
    }
  }

  /** Returns the highest weight that this source may have, as a fraction of the full one. */
  double getMaxWeightFraction(long nowNanos) {
    double fraction = hasRamp ? Math.min(1, (double) getAgeNanos(nowNanos) / RAMP_NANOS) : 1;
    return fraction * fraction;
  }

  boolean isWarmingUp(long nowNanos) {
    return getMaxWeightFraction(nowNanos) < 1
        || (isUnderLoad && getAgeNanos(nowNanos) < WARM_UP_NANOS);
  }

  private long getAgeNanos(long nowNanos) {
    return startNanos == null ? Long.MAX_VALUE : nowNanos - startNanos;
  }
}
