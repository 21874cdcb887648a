package io.ecstream.server.simulation;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.verify.check.Invariant;

/** One request of a model producer, and what became of it. */
final class SubmittedRequest {
  static final long NOT_ORDERED = -1;

  final ProduceRequest message;

  /** The last micro-batch that any producer had seen acknowledged when this was first sent. */
  final long precedingBatch;

  long batch = NOT_ORDERED;

  SubmittedRequest(ProduceRequest message, long precedingBatch) {
    this.message = message;
    this.precedingBatch = precedingBatch;
  }

  /**
   * Returns the message to send: packed if its first sequence is odd, which needs no random draw.
   */
  ProduceRequest.Builder encodeMessage() {
    return message.getFirstSequence() % 2 == 0
        ? message.toBuilder()
        : message.toBuilder().setPackedEvents(EventPacker.packEvents(message.getEvents()));
  }

  long getEndSequence() {
    return message.getFirstSequence() + Columns.countEvents(message.getEvents());
  }

  @Override
  public String toString() {
    return "request %s/%d/%d"
        .formatted(message.getProducerId(), message.getEpoch(), message.getFirstSequence());
  }

  /** The attempts on one call, which responses cannot tell apart. */
  final class Attempts {
    /** Attempts that were sent and are neither refused nor ordered. */
    private int openCount;

    SubmittedRequest getRequest() {
      return SubmittedRequest.this;
    }

    void addAttempt() {
      openCount++;
    }

    /** Records that an attempt was refused or ordered; no attempt can be both. */
    void closeAttempt() {
      Invariant.REFUSALS_SAVE_NOTHING.requireCondition(
          --openCount >= 0, () -> "a refused attempt of " + getRequest() + " is ordered");
    }
  }
}
