package io.ecstream.server.admin;

import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.Responder;
import io.grpc.Status;

/** Releases {@code byteCount} when the role has finished a call, which may be cancelled by then. */
record ChargedResponder<T>(Responder<T> target, MemoryBudget budget, long byteCount)
    implements Responder<T> {
  @Override
  public void respond(T response) {
    target.respond(response);
    budget.addBytes(-byteCount);
  }

  @Override
  public void fail(Status status) {
    target.fail(status);
    budget.addBytes(-byteCount);
  }

  @Override
  public boolean isCancelled() {
    return target.isCancelled();
  }
}
