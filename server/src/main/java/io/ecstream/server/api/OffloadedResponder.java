package io.ecstream.server.api;

import io.ecstream.server.runtime.Responder;
import io.grpc.Status;
import java.util.concurrent.Executor;

/** Converts, serializes and writes a response on {@code executor} instead of the role thread. */
record OffloadedResponder<T>(Responder<T> target, Executor executor) implements Responder<T> {
  @Override
  public void respond(T response) {
    executor.execute(() -> target.respond(response));
  }

  @Override
  public void fail(Status status) {
    target.fail(status);
  }

  @Override
  public boolean isCancelled() {
    return target.isCancelled();
  }
}
