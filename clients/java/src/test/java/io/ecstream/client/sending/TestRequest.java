package io.ecstream.client.sending;

/** A request of one event. */
record TestRequest(long sequence, long byteCount) implements RequestSender.Request {
  @Override
  public long getFirstSequence() {
    return sequence;
  }

  @Override
  public long getEndSequence() {
    return sequence + 1;
  }

  @Override
  public long getByteCount() {
    return byteCount;
  }
}
