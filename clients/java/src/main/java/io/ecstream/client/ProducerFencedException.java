package io.ecstream.client;

/**
 * Another instance opened the producer id. Of this instance's events, exactly those below {@link
 * #getCommittedSequence} are committed.
 */
public final class ProducerFencedException extends ClientException {
  private static final long serialVersionUID = 1L;

  private final String producerId;
  private final long committedSequence;

  ProducerFencedException(String producerId, long committedSequence) {
    super(
        ("another instance opened producer id '%s'; the events from sequence %d on were not"
                + " committed. Give each concurrent producer its own id")
            .formatted(producerId, committedSequence));
    this.producerId = producerId;
    this.committedSequence = committedSequence;
  }

  public long getCommittedSequence() {
    return committedSequence;
  }

  @Override
  ClientException createCopy() {
    return new ProducerFencedException(producerId, committedSequence);
  }
}
