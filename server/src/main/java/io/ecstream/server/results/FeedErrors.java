package io.ecstream.server.results;

import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.server.holder.InputLoss;
import io.ecstream.server.holder.InputLossDetector;
import io.grpc.Status;
import java.util.Optional;

/** The offsets at which a subscriber's call ends, because it will get no result there. */
record FeedErrors(ResultStore store, LostResults lostResults, InputLossDetector lossDetector) {
  /**
   * Returns the error for a call that has reached {@code offset}, if there is one. The subscriber
   * must know that it is there, so there is none until {@code sentOffset} equals {@code offset}.
   */
  Optional<Status> findError(long sentOffset, long offset) {
    if (sentOffset != offset) {
      return Optional.empty();
    }
    OffsetRange skipped = store.getSkips().findNextRange(offset);
    if (skipped != null && skipped.getFirstOffset() == offset) {
      return Optional.of(SkippedOffsets.createStatus(skipped));
    }
    Optional<InputLoss> loss = lossDetector.findLoss();
    if (loss.isPresent()
        && offset >= loss.get().entry().getFirstOffset()
        && !store.containsOffset(offset)) {
      return Optional.of(loss.get().toStatus());
    }
    return lostResults.findError(offset);
  }
}
