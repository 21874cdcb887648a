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
 *   <li>A call without a filter gets whole micro-batches, so it reserves its buffer: four units of
 *       1 MiB, or one for a stripe or notices.
 *   <li>A response under a filter can have any size, so such a call reserves nothing. Its bytes in
 *       flight count against a pool that all of them share, and responses shrink as that fills.
 *   <li>A call that continues an admitted subscriber may exceed the limit by an eighth, with one
 *       unit if four are not free. The pair's other sink may have admitted it, and a refusal would
 *       leave it without failover.
 * </ul>
 */
final class SubscriberBudget {
  enum Kind {
    FILTERED(0),
    SMALL_BUFFER(1),
    LARGE_BUFFER(4);

    final int unitCount;

    Kind(int unitCount) {
      this.unitCount = unitCount;
    }
  }

  static final int MAX_FILTERED_COUNT = 4096;

  /** A filtered call gets responses of this size even if the pool is full. */
  static final int MIN_RESPONSE_BYTES = 8 << 10;

  /** A small buffer, and the response that exceeds it. */
  private static final int UNIT_BYTES = 1 << 20;

  /** One response may take this fraction of the free bytes of the pool. */
  private static final int RESPONSES_PER_FREE_POOL = 16;

  private static final Status NO_FREE_BUFFER =
      Status.RESOURCE_EXHAUSTED.withDescription("this sink has no free buffer for the call; retry");

  private final int unitCount;
  private int usedUnitCount;
  private int unfilteredCount;
  private int filteredCount;
  private long freePoolBytes;

  /** The buffers take {@code budgetBytes}, and the pool a quarter of that in addition. */
  SubscriberBudget(int budgetBytes) {
    int largeUnitCount = Kind.LARGE_BUFFER.unitCount;
    unitCount = budgetBytes / (largeUnitCount * UNIT_BYTES) * largeUnitCount;
    freePoolBytes = budgetBytes / 4;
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
            ? admitFiltered(request)
            : admitUnfiltered(request, firstResponse);
    countCalls(kind, 1);
    return kind;
  }

  synchronized void releaseCall(Kind kind) {
    countCalls(kind, -1);
  }

  /** Returns the size at which the next response of a filtered call must end. */
  synchronized int getMaxResponseBytes() {
    return Math.clamp(
        freePoolBytes / RESPONSES_PER_FREE_POOL, MIN_RESPONSE_BYTES, Integer.MAX_VALUE);
  }

  /**
   * Counts bytes in flight of a filtered call, or releases them if {@code byteCount} is negative.
   */
  synchronized void chargePool(long byteCount) {
    freePoolBytes -= byteCount;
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
