package io.ecstream.client;

import com.google.common.base.Throwables;
import io.ecstream.protocol.CertificateValidity;
import io.ecstream.protocol.ClientLimits;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.Set;

/** Classifies and describes the status with which a call has ended. */
final class CallStatuses {
  private static final Set<Status.Code> RETRYABLE_CODES =
      EnumSet.of(
          Status.Code.OK, // A node ended a stream.
          Status.Code.UNAVAILABLE,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.CANCELLED,
          Status.Code.ABORTED,
          Status.Code.RESOURCE_EXHAUSTED,
          Status.Code.INTERNAL,
          Status.Code.UNKNOWN);

  private CallStatuses() {}

  static boolean isRetryable(Status status) {
    return RETRYABLE_CODES.contains(status.getCode()) && !ClientLimits.isRefusal(status);
  }

  /** Returns whether the node has another role, or an older release, than the method needs. */
  static boolean isUnknownMethod(Status status) {
    return describeStatus(status).startsWith("UNIMPLEMENTED: Method ");
  }

  static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    return status.getCode()
        + (status.getDescription() == null ? "" : ": " + status.getDescription())
        + (cause == null ? "" : " (" + describeCause(cause) + ")");
  }

  private static String describeCause(Throwable cause) {
    return CertificateValidity.findHandshakeError(cause)
        .orElseGet(() -> String.valueOf(Throwables.getRootCause(cause).getMessage()));
  }
}
