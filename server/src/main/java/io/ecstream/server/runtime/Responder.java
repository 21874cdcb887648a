package io.ecstream.server.runtime;

import io.grpc.Status;

/** Ends a client's unary call. Exactly one method is called, on the role thread. */
public interface Responder<T> {
  void respond(T response);

  void fail(Status status);

  /** Returns false, and fails the call, if {@code validation} throws IllegalArgumentException. */
  default boolean validateRequest(Runnable validation) {
    try {
      validation.run();
      return true;
    } catch (IllegalArgumentException exception) {
      fail(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      return false;
    }
  }
}
