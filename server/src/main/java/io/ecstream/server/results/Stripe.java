package io.ecstream.server.results;

import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.Status;

/**
 * The micro-batches that one of a subscriber's calls gets. The offsets are cut into blocks of
 * {@code width}, which the stripes get in turn, and a micro-batch is in the block of its first
 * offset. So a call need not read the micro-batches of the others.
 */
record Stripe(long index, long count, long width) {
  static final Stripe WHOLE = new Stripe(0, 1, Long.MAX_VALUE);

  /** Stays below gRPC's default receive limit of 4 MiB. */
  private static final int CATCH_UP_RESPONSE_BYTES = 3 << 20;

  static Stripe fromRequest(SubscribeRequest request) {
    long index = Integer.toUnsignedLong(request.getStripeIndex());
    long count = Integer.toUnsignedLong(request.getStripeCount());
    return count > 1
        ? new Stripe(index, count, Integer.toUnsignedLong(request.getStripeWidth()))
        : new Stripe(index, 1, Long.MAX_VALUE);
  }

  Status validateFields() {
    return index < count && width > 0
        ? Status.OK
        : Status.INVALID_ARGUMENT.withDescription(
            "stripe_index must be below stripe_count, and stripe_width above 0; found %d, %d and %d"
                .formatted(index, count, count > 1 ? width : 0));
  }

  boolean containsBatch(long firstOffset) {
    return firstOffset / width % count == index;
  }

  /**
   * A response may span many blocks, because a call prepares one response at a time
   * (journal/lagging-subscriber.md). A stripe's response and its send buffer fit into 1 MiB.
   */
  int getMaxResponseBytes() {
    return count > 1 ? ResultStore.MAX_READ_BYTES / 2 : ResultStore.MAX_READ_BYTES;
  }

  /** Returns the size of a response to a call that lags because of the sink. */
  int getCatchUpResponseBytes() {
    return count > 1 ? CATCH_UP_RESPONSE_BYTES : getMaxResponseBytes();
  }

  /** Returns the heap that a read may take from the reservation of its call. */
  int getReservedReadBytes() {
    return 2 * getMaxResponseBytes();
  }
}
