package io.ecstream.server.metadata;

import io.grpc.Status;

/** The errors of a call that does not find the subscription for which it was made. */
public final class SubscriptionErrors {
  private SubscriptionErrors() {}

  public static Status createNotFoundStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' does not exist; create it with `ecstream subscription create`"
            .formatted(name));
  }

  public static Status createReplacedStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' was deleted and created again, so its creation_token differs; open it again"
            .formatted(name));
  }

  static Status createRepeatedCreationStatus(String name) {
    return Status.NOT_FOUND.withDescription(
        "subscription '%s' was deleted or refused after an earlier attempt with this creation_token; repeat the call with a new token"
            .formatted(name));
  }

  static Status createLateCreationStatus(String name) {
    return Status.FAILED_PRECONDITION.withDescription(
        "subscription '%s' does not exist, and too many other creations followed min_creation_count to tell whether this one was applied; repeat the call with a new token"
            .formatted(name));
  }
}
