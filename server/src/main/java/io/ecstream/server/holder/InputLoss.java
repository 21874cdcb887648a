package io.ecstream.server.holder;

import io.ecstream.server.wire.OrderedBatch;
import io.grpc.Status;

/**
 * A run at which a sink pair has stopped, and whose record no node has.
 *
 * @param entry the micro-batch at which the pair has stopped
 * @param endOffset the end of the run
 */
public record InputLoss(OrderedBatch entry, long endOffset, int sinkPair) {
  /** Names the events, the holders and the remedy. */
  public String describeLoss() {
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
