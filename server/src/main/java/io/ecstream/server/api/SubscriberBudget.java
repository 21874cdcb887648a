package io.ecstream.server.api;

import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;
import io.grpc.StatusException;

/**
 * Admits a sink's Subscribe calls, and bounds the memory for their unsent results. A call is
 * admitted at its first response, which shows its kind. Thread-safe.
 *
 * <ul>
 *   <li>A call without a filter reserves its buffer: four units of 1 MiB, or one for a stripe or
 *       notices. A micro-batch that exceeds the buffer takes the rest from an overflow pool, and is
 *       split if that is full.
 *   <li>A response under a filter can have any size, so such a call reserves nothing, nor does one
 *       for the notices of a shard. Its bytes in flight count against a pool that all of them
 *       share. Responses shrink as that fills, down to a share by the number of calls that hold it.
 *   <li>A call that continues an admitted subscriber may exceed the limit by an eighth, with one
 *       unit if four are not free. The pair's other sink may have admitted it, and a refusal would
 *       leave it without failover.
 * </ul>
 */
final class SubscriberBudget {
  enum Kind {
    // With a threshold of 1, gRPC reports when it has written every byte.
    FILTERED(0, 1),
    SMALL_BUFFER(1, 256 << 10),
    LARGE_BUFFER(4, 2 << 20);

    final int unitCount;

    /** gRPC reports the call as ready while it holds fewer bytes. */
    final int readyThresholdBytes;

    Kind(int unitCount, int readyThresholdBytes) {
      this.unitCount = unitCount;
      this.readyThresholdBytes = readyThresholdBytes;
    }

    /** Returns the size of a response that the units of a ready call cover. */
    int getReservedResponseBytes() {
      return Math.max(0, unitCount * UNIT_BYTES - readyThresholdBytes);
    }
  }

  static final int MAX_FILTERED_COUNT = 4096;

  /** A filtered call gets responses of this size even if the pool is full. */
  static final int MIN_RESPONSE_BYTES = 8 << 10;

  /** A small buffer, and the response that exceeds it. */
  private static final int UNIT_BYTES = 1 << 20;

  /** One response may take this fraction of the free bytes of the pool. */
  private static final int RESPONSES_PER_FREE_POOL = 16;

  /**
   * While n calls hold bytes of the pool, a response may also take 1 / (16 + 4 n) of its size. For
   * all 4,608 calls, those shares add up to 1.8 times that size.
   */
  private static final int SHARES_PER_HOLDING_CALL = 4;

  private static final Status NO_FREE_BUFFER =
      Status.RESOURCE_EXHAUSTED.withDescription("this sink has no free buffer for the call; retry");

  private final int unitCount;
  private final long poolBytes;
  private int usedUnitCount;
  private int unfilteredCount;
  private int filteredCount;
  private int holdingCount;
  private long freePoolBytes;
  private long freeOverflowBytes;

  /** The buffers take {@code budgetBytes}, and each pool a quarter of that in addition. */
  SubscriberBudget(int budgetBytes) {
    int largeUnitCount = Kind.LARGE_BUFFER.unitCount;
    unitCount = budgetBytes / (largeUnitCount * UNIT_BYTES) * largeUnitCount;
    poolBytes = budgetBytes / 4;
    freePoolBytes = poolBytes;
    freeOverflowBytes = poolBytes;
  }

  int getMaxCallCount() {
    return addContinuations(unitCount) + addContinuations(MAX_FILTERED_COUNT);
  }

  /**
   * Returns the kind of the admitted call, which the caller must pass to {@link #releaseCall}.
   *
   * @throws StatusException with the status of the refusal
   */
  synchronized Kind admitCall(SubscribeRequest request, SubscribeResponse firstResponse)
      throws StatusException {
    Kind kind =
        firstResponse.hasFiltered()
                || (firstResponse.getIsNotice() && request.getShardIndexesCount() > 0)
            ? admitFiltered(request)
            : admitUnfiltered(request, firstResponse);
    countCalls(kind, 1);
    return kind;
  }

  synchronized void releaseCall(Kind kind) {
    countCalls(kind, -1);
  }

  /** Returns the size at which the next response of a call of {@code kind} must end. */
  synchronized int getMaxResponseBytes(Kind kind) {
    long byteCount =
        kind == Kind.FILTERED
            ? Math.max(
                freePoolBytes / RESPONSES_PER_FREE_POOL,
                poolBytes / (RESPONSES_PER_FREE_POOL + SHARES_PER_HOLDING_CALL * holdingCount))
            : kind.getReservedResponseBytes() + Math.max(0, freeOverflowBytes);
    return Math.clamp(byteCount, MIN_RESPONSE_BYTES, Integer.MAX_VALUE);
  }

  /** Records a change of the bytes in flight that the units of a call do not cover. */
  synchronized void replaceCharge(Kind kind, long oldBytes, long newBytes) {
    if (kind == Kind.FILTERED) {
      freePoolBytes -= newBytes - oldBytes;
      holdingCount += Long.signum(newBytes) - Long.signum(oldBytes);
    } else {
      freeOverflowBytes -= newBytes - oldBytes;
    }
  }

  private Kind admitFiltered(SubscribeRequest request) throws StatusException {
    if (request.hasExpectedCreationToken()) {
      return requireRoom(filteredCount < addContinuations(MAX_FILTERED_COUNT), Kind.FILTERED);
    }
    if (filteredCount >= MAX_FILTERED_COUNT) {
      throw ClientLimits.createRefusal(
              "a sink allows %d subscribers with a filter or shard; close a subscriber"
                  .formatted(MAX_FILTERED_COUNT))
          .asException();
    }
    return Kind.FILTERED;
  }

  private Kind admitUnfiltered(SubscribeRequest request, SubscribeResponse firstResponse)
      throws StatusException {
    int freeUnitCount = unitCount - usedUnitCount;
    if (request.getStripeCount() > 1) {
      return requireRoom(freeUnitCount >= 1, Kind.SMALL_BUFFER);
    }
    if (freeUnitCount >= Kind.LARGE_BUFFER.unitCount) {
      return firstResponse.getIsNotice() ? Kind.SMALL_BUFFER : Kind.LARGE_BUFFER;
    }
    if (request.hasExpectedCreationToken()) {
      return requireRoom(unfilteredCount < addContinuations(unitCount), Kind.SMALL_BUFFER);
    }
    throw ClientLimits.createRefusal(
            "the heap of this sink allows %d subscribers without a filter; close a subscriber, or give every sink a larger heap"
                .formatted(unitCount / Kind.LARGE_BUFFER.unitCount))
        .asException();
  }

  private void countCalls(Kind kind, int count) {
    usedUnitCount += count * kind.unitCount;
    if (kind == Kind.FILTERED) {
      filteredCount += count;
    } else {
      unfilteredCount += count;
    }
  }

  private static Kind requireRoom(boolean hasRoom, Kind kind) throws StatusException {
    if (!hasRoom) {
      throw NO_FREE_BUFFER.asException();
    }
    return kind;
  }

  /** Leaves room for the calls on abandoned connections. */
  private static int addContinuations(int callCount) {
    return callCount + callCount / 8;
  }
}
