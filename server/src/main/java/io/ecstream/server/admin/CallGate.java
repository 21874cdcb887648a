package io.ecstream.server.admin;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Responder;
import io.grpc.Status;
import java.util.function.Consumer;

/**
 * Lets a sink supply the preconditions that a request lacks, such as a creation token. They must
 * come from a state that existed while the client still waited, not from that after a pause of the
 * sink. The cancellation of a call that waited through the pause is queued behind its request, so
 * it is known once the read of the current state has returned.
 */
public final class CallGate {
  private CallGate() {}

  /** Runs {@code action} on the current state, unless the call has been cancelled by then. */
  public static void runUnlessCancelled(
      MetadataReplica replica, Responder<?> responder, Consumer<MetadataState> action) {
    replica.readCurrentState(
        responder::fail,
        state -> {
          if (responder.isCancelled()) {
            responder.fail(Status.CANCELLED);
          } else {
            action.accept(state);
          }
        });
  }
}
