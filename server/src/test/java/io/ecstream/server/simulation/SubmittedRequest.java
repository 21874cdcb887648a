package io.ecstream.server.simulation;

import io.ecstream.client.sending.RequestSender;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.verify.check.Invariant;

/** One request of a model producer, and what became of it. */
final class SubmittedRequest implements RequestSender.Request {
  static final long NOT_ORDERED = -1;

  /** Each attempt has its own cursor, which is a decimal number. */
  private static final int MAX_CURSOR_FIELD_BYTES = 12;

  final ProduceRequest message;

  /** The message to send: packed if its first sequence is odd, which needs no random draw. */
  final ProduceRequest encodedMessage;

  /** The last micro-batch that any producer had seen acknowledged when this was first sent. */
  final long precedingBatch;

  long batch = NOT_ORDERED;

  SubmittedRequest(ProduceRequest message, long precedingBatch) {
    this.message = message;
    this.precedingBatch = precedingBatch;
    encodedMessage =
        message.getFirstSequence() % 2 == 0
            ? message
            : message.toBuilder()
                .setPackedEvents(EventPacker.packEvents(message.getEvents()))
                .build();
  }

  @Override
  public long getFirstSequence() {
    return message.getFirstSequence();
  }

  @Override
  public long getByteCount() {
    return (long) encodedMessage.getSerializedSize() + MAX_CURSOR_FIELD_BYTES;
  }

  @Override
  public long getEndSequence() {
    return message.getFirstSequence() + Columns.countEvents(message.getEvents());
  }

  @Override
  public String toString() {
    return "request %s/%d/%d"
        .formatted(message.getProducerId(), message.getEpoch(), message.getFirstSequence());
  }

  /** One attempt of this request; its cursor identifies it. */
  final class Attempts {
    private boolean isClosed;

    SubmittedRequest getRequest() {
      return SubmittedRequest.this;
    }

    /** Records that it was refused or ordered; no attempt can be both. */
    void closeAttempt() {
      Invariant.REFUSALS_SAVE_NOTHING.requireCondition(
          !isClosed, () -> "a refused attempt of " + getRequest() + " is ordered");
      isClosed = true;
    }
  }
}
