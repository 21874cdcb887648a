package io.ecstream.protocol;

import io.grpc.Status;

/**
 * The status with which a node refuses a new producer or subscriber. Unlike every other {@code
 * RESOURCE_EXHAUSTED}, it lasts until a client closes, so clients do not retry it.
 */
public final class ClientLimits {
  private static final String PREFIX = "too many clients: ";

  private ClientLimits() {}

  public static Status createRefusal(String description) {
    return Status.RESOURCE_EXHAUSTED.withDescription(PREFIX + description);
  }

  public static boolean isRefusal(Status status) {
    return status.getCode() == Status.Code.RESOURCE_EXHAUSTED
        && String.valueOf(status.getDescription()).startsWith(PREFIX);
  }
}
