package io.ecstream.server.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** The part of a {@link MemoryAccount} that one {@link MemoryUse} takes. Thread-safe. */
public final class MemoryBudget {
  private final AtomicLong accountBytes;
  private final long capacityBytes;
  private final long reservedBytes;
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(AtomicLong accountBytes, long capacityBytes, long reservedBytes, long maxBytes) {
    this.accountBytes = accountBytes;
    this.capacityBytes = capacityBytes;
    this.reservedBytes = Math.min(reservedBytes, maxBytes);
    this.maxBytes = maxBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /**
   * Returns the current bound of a queue or cache. It leaves as much of the account free as it
   * takes, so that a stuck queue does not reduce the others to their reserves.
   */
  public long getLimitBytes() {
    long availableBytes = capacityBytes - accountBytes.get() + usedBytes.get();
    return Math.clamp(availableBytes / 2, reservedBytes, maxBytes);
  }

  /** Returns the bytes up to {@link #getLimitBytes}, which are negative above it. */
  public long getFreeBytes() {
    return getLimitBytes() - usedBytes.get();
  }

  /** Charges bytes that cannot be refused, or releases bytes if {@code byteCount} is negative. */
  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    accountBytes.addAndGet(byteCount);
  }

  /** For a budget with one owner, which counts its bytes itself. */
  public void setBytes(long byteCount) {
    long addedBytes = byteCount - usedBytes.get();
    if (addedBytes != 0) {
      addBytes(addedBytes);
    }
  }

  /** Charges {@code byteCount} if it fits the maximum, and the account or the reserve. */
  public boolean tryAddBytes(long byteCount) {
    long ownBytes = usedBytes.addAndGet(byteCount);
    long totalBytes = accountBytes.addAndGet(byteCount);
    if (ownBytes <= reservedBytes || (ownBytes <= maxBytes && totalBytes <= capacityBytes)) {
      return true;
    }
    addBytes(-byteCount);
    return false;
  }
}
