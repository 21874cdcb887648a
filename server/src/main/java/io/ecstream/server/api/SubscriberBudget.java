package io.ecstream.server.api;

import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.grpc.Status;

/**
 * Divides the memory for unsent results among a sink's Subscribe calls, in units of 1 MiB. A call
 * with a large buffer holds four units, and any other call one. Thread-safe.
 *
 * <ul>
 *   <li>A new subscriber needs four free units. Its first response shows whether it has a filter or
 *       gets notices, and it then keeps one.
 *   <li>A stripe needs one free unit.
 *   <li>A call that continues an admitted subscriber is always accepted, with one unit if four are
 *       not free. The pair's other sink may have admitted it, and a refusal would leave it without
 *       failover. {@link #getMaxCallCount} bounds these calls.
 * </ul>
 */
final class SubscriberBudget {
  /** A small buffer, and the response that exceeds it. */
  private static final int UNIT_BYTES = 1 << 20;

  private static final int LARGE_UNIT_COUNT = ResultsService.MAX_BYTES_PER_SUBSCRIBER / UNIT_BYTES;

  private final int unitCount;
  private int usedUnitCount;

  /** The used units that calls may still return at their first response. */
  private int provisionalUnitCount;

  SubscriberBudget(int budgetBytes) {
    unitCount = budgetBytes / ResultsService.MAX_BYTES_PER_SUBSCRIBER * LARGE_UNIT_COUNT;
  }

  /** Leaves room for the calls on abandoned connections, beside one call per unit. */
  int getMaxCallCount() {
    return unitCount + unitCount / 8;
  }

  /** The units of one call. */
  final class Share {
    private int heldUnitCount;
    private int heldProvisionalCount;

    /** Returns {@link Status#OK}, or the status with which to refuse the call. */
    Status acquireUnits(SubscribeRequest request) {
      synchronized (SubscriberBudget.this) {
        int freeUnitCount = unitCount - usedUnitCount;
        boolean isStripe = request.getStripeCount() > 1;
        if (!isStripe && freeUnitCount >= LARGE_UNIT_COUNT) {
          setUnits(LARGE_UNIT_COUNT, LARGE_UNIT_COUNT - 1);
        } else if (isStripe ? freeUnitCount >= 1 : request.hasExpectedCreationToken()) {
          setUnits(1, 0);
        } else if (isStripe || freeUnitCount + provisionalUnitCount >= LARGE_UNIT_COUNT) {
          return Status.RESOURCE_EXHAUSTED.withDescription(
              "this sink has no free buffer for the call; retry");
        } else {
          return createRefusal();
        }
        return Status.OK;
      }
    }

    /** Returns whether the call must use a small buffer from {@code response} on. */
    boolean recordResponse(SubscribeResponse response) {
      synchronized (SubscriberBudget.this) {
        boolean isSmall = response.hasFiltered() || response.getIsNotice();
        setUnits(isSmall ? Math.min(1, heldUnitCount) : heldUnitCount, 0);
        return heldUnitCount == 1;
      }
    }

    void releaseUnits() {
      synchronized (SubscriberBudget.this) {
        setUnits(0, 0);
      }
    }

    private void setUnits(int heldCount, int provisionalCount) {
      usedUnitCount += heldCount - heldUnitCount;
      provisionalUnitCount += provisionalCount - heldProvisionalCount;
      heldUnitCount = heldCount;
      heldProvisionalCount = provisionalCount;
    }
  }

  private Status createRefusal() {
    return ClientLimits.createRefusal(
        ("the heap of this sink allows %d subscribers without a filter, or %d with one; close a"
                + " subscriber, or give every sink a larger heap")
            .formatted(unitCount / LARGE_UNIT_COUNT, unitCount - LARGE_UNIT_COUNT + 1));
  }
}
