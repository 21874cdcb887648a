package io.ecstream.server.holder;

import io.ecstream.server.wire.OrderedBatch;
import io.grpc.Status;

/**
 * A run at which a sink pair has stopped, and whose record no node has.
 *
 * @param entry the micro-batch at which the pair has stopped
 * @param endOffset the end of the run
 * @param lacksTable whether instead the hashed weights that score {@code entry} are lost
 */
public record InputLoss(OrderedBatch entry, long endOffset, int sinkPair, boolean lacksTable) {
  /** Names the events, the holders and the remedy. */
  public String describeLoss() {
    if (lacksTable) {
      return "every copy of the hashed weights that score the events from offset %d on is lost; start a source or sink with its earlier data_directory, restore a backup, or restart those weights from zero with 'ecstream cluster skip-lost'"
          .formatted(entry.getFirstOffset());
    }
    return "the input of the events at offsets %d to %d is lost, and later events may be too: record %s is missing or damaged on all its holders %s; start one of them with its earlier data_directory, or give the lost events up with 'ecstream cluster skip-lost'"
        .formatted(
            entry.getFirstOffset(),
            endOffset - 1,
            PayloadStore.formatId(entry.getRecord().getId()),
            entry.getRecord().getHolderIdsList());
  }

  /** Returns the error for a call that needs the lost events. */
  public Status toStatus() {
    return Status.DATA_LOSS.withDescription(describeLoss());
  }
}
