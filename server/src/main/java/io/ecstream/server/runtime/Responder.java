package io.ecstream.server.runtime;

import io.grpc.Status;

/** Ends a client's unary call. Exactly one method is called, on the role thread. */
public interface Responder<T> {
  void respond(T response);

  void fail(Status status);
}
