package io.ecstream.server.results;

import io.ecstream.server.holder.InputLoss;
import io.ecstream.server.holder.InputLossDetector;
import io.grpc.Status;
import java.util.Optional;

/** The offsets at which a subscriber's call ends, because it will get no result there. */
record FeedErrors(ResultStore store, LostResults lostResults, InputLossDetector lossDetector) {
  /** Returns the error for a subscriber whose next offset is {@code offset}, if there is one. */
  Optional<Status> findError(long offset) {
    Optional<InputLoss> loss = lossDetector.findLoss();
    if (loss.isPresent()
        && offset >= loss.get().entry().getFirstOffset()
        && !store.containsOffset(offset)) {
      return Optional.of(loss.get().toStatus());
    }
    return lostResults.findError(offset);
  }
}
