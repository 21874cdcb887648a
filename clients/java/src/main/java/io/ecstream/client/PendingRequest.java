package io.ecstream.client;

import io.ecstream.client.sending.RequestSender;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ProduceRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A request that is not known to be committed. Every attempt sends the same events.
 *
 * @param futures the futures of its last {@code futures.size()} events
 */
record PendingRequest(ProduceRequest message, List<CompletableFuture<Long>> futures)
    implements RequestSender.Request {
  /** The heap that the objects of a request take, beside its serialized bytes. */
  private static final int OVERHEAD_BYTES = 512;

  private static final int FUTURE_BYTES = 32;

  @Override
  public long getFirstSequence() {
    return message.getFirstSequence();
  }

  @Override
  public long getEndSequence() {
    return getFirstSequence() + Columns.countEvents(message);
  }

  @Override
  public long getByteCount() {
    return message.getSerializedSize();
  }

  /** Returns its share of the send window. */
  long getRetainedBytes() {
    return getByteCount() + OVERHEAD_BYTES + (long) FUTURE_BYTES * futures.size();
  }

  /** Completes each future with the sequence number that follows its event. */
  void completeFutures() {
    long sequence = getEndSequence() - futures.size();
    for (CompletableFuture<Long> future : futures) {
      future.complete(++sequence);
    }
  }

  void failFutures(ClientException failure) {
    futures.forEach(future -> future.completeExceptionally(failure));
  }
}
