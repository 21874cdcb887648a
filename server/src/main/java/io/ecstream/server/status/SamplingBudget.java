package io.ecstream.server.status;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A token bucket that bounds the cost of sampling per second. A sample is charged after it is taken
 * and may overdraw the balance, so its size does not affect whether it is taken.
 */
final class SamplingBudget {
  private final double costPerNanosecond;
  private final double maxBalance;
  private double balance;
  private long refillNanos;

  SamplingBudget(int costPerSecond, int maxBalance, long nowNanos) {
    costPerNanosecond = costPerSecond / 1e9;
    this.maxBalance = maxBalance;
    balance = maxBalance;
    refillNanos = nowNanos;
  }

  /** Returns all row indexes, or {@code maxCount} of them, each with the same probability. */
  static int[] selectRows(int rowCount, int maxCount, long seed) {
    int firstRow = rowCount <= maxCount ? 0 : new SplittableRandom(seed).nextInt(rowCount);
    int[] rows = new int[Math.min(rowCount, maxCount)];
    Arrays.setAll(rows, index -> (firstRow + index) % rowCount);
    return rows;
  }

  boolean hasBalance(long nowNanos) {
    balance = Math.min(maxBalance, balance + (double) (nowNanos - refillNanos) * costPerNanosecond);
    refillNanos = nowNanos;
    return balance > 0;
  }

  void chargeCost(int cost) {
    balance -= cost;
  }
}
