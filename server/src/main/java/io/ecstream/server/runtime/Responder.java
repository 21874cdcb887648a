package io.ecstream.server.runtime;

import io.grpc.Status;
import java.util.function.Function;

/** Ends a client's unary call. Exactly one method is called, on the role thread. */
public interface Responder<T> {
  void respond(T response);

  void fail(Status status);

  /** Returns whether the client has cancelled the call, or its connection has ended. */
  boolean isCancelled();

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

  /** Returns a responder that ends this call with the converted response. */
  default <S> Responder<S> convertResponse(Function<S, T> conversion) {
    Responder<T> target = this;
    return new Responder<>() {
      @Override
      public void respond(S response) {
        target.respond(conversion.apply(response));
      }

      @Override
      public void fail(Status status) {
        target.fail(status);
      }

      @Override
      public boolean isCancelled() {
        return target.isCancelled();
      }
    };
  }
}
