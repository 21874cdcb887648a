package io.ecstream.bench.measure;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/** Latencies with three significant digits, some of which may be infinite. */
public final class LatencyDistribution {
  private static final long INFINITE_MICROS = 86_400_000_000L;

  private final Histogram histogram = new Histogram(INFINITE_MICROS, 3);
  private final ByteBuffer encoding = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());

  /** Events with both a finite and an infinite sample. */
  private long repeatedCount;

  public void recordLatency(long latencyNanos, long eventCount) {
    histogram.recordValueWithCount(Math.max(0, latencyNanos / 1000), eventCount);
  }

  /**
   * Records events as infinitely late. The results of the refused ones are among the finite
   * samples; they are taken to be the lowest ones, so that no percentile is understated.
   */
  public void recordInfiniteLatency(long refusedCount, long missingCount) {
    repeatedCount += refusedCount;
    long eventCount = refusedCount + missingCount;
    if (eventCount > 0) {
      histogram.recordValueWithCount(INFINITE_MICROS, eventCount);
    }
  }

  public void addAll(LatencyDistribution other) {
    histogram.add(other.histogram);
  }

  /** Returns the samples in a few kilobytes, for {@link #addEncodedSamples}. */
  ByteString encodeSamples() {
    histogram.encodeIntoByteBuffer(encoding.clear());
    return ByteString.copyFrom(encoding.flip());
  }

  void addEncodedSamples(ByteString samples) {
    histogram.add(Histogram.decodeFromByteBuffer(samples.asReadOnlyByteBuffer(), INFINITE_MICROS));
  }

  public void clearSamples() {
    histogram.reset();
    repeatedCount = 0;
  }

  public long getCount() {
    return histogram.getTotalCount();
  }

  /** Returns the latency at {@code percentile}, from 0 to 100; 0 if there is no sample. */
  public double getPercentileMillis(double percentile) {
    double repeatedShare = repeatedCount / Math.max(1.0, (double) getCount());
    long micros = histogram.getValueAtPercentile(percentile + (100 - percentile) * repeatedShare);
    return micros >= INFINITE_MICROS ? Double.POSITIVE_INFINITY : micros / 1e3;
  }
}
