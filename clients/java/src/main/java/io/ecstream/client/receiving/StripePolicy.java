package io.ecstream.client.receiving;

/**
 * Decides when a subscriber changes from one connection to each sink to {@link #STRIPE_COUNT},
 * which it keeps until a sink refuses one. One TCP connection between machines may carry only 25
 * MB/s, but each stripe costs heartbeats and notices (journal/result-size.md).
 */
public final class StripePolicy {
  static final int STRIPE_COUNT = 4;

  private static final long WINDOW_MILLIS = 1_000;
  private static final long RETRY_DELAY_MILLIS = 60_000;

  private final long maxWindowBytes;
  private final int stripeWidth;
  private long windowEndMillis = Long.MIN_VALUE;
  private long windowBytes;
  private long retryMillis = Long.MIN_VALUE;

  public StripePolicy() {
    this(4L << 20, 8_192);
  }

  /** Stripes start once the pairs have sent {@code maxWindowBytes} each within a second. */
  public StripePolicy(long maxWindowBytes, int stripeWidth) {
    this.maxWindowBytes = maxWindowBytes;
    this.stripeWidth = stripeWidth;
  }

  int getStripeWidth() {
    return stripeWidth;
  }

  /** Suspends stripes for a minute, because a sink at its limit has refused one. */
  void recordRefusal(long nowMillis) {
    retryMillis = nowMillis + RETRY_DELAY_MILLIS;
  }

  /** Counts a first copy, and returns whether stripes are due. */
  boolean recordResponse(int byteCount, int pairCount, long nowMillis) {
    if (nowMillis >= windowEndMillis) {
      windowEndMillis = nowMillis + WINDOW_MILLIS;
      windowBytes = 0;
    }
    windowBytes += byteCount;
    return nowMillis >= retryMillis && windowBytes >= pairCount * maxWindowBytes;
  }
}
