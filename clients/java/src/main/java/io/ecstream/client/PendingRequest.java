package io.ecstream.client;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ProduceRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A request that is not known to be committed. Every attempt sends the same message.
 *
 * @param byteCount its share of the send window
 * @param futures the futures of its last {@code futures.size()} events
 */
record PendingRequest(
    ProduceRequest message, long byteCount, List<CompletableFuture<Long>> futures) {
  long getFirstSequence() {
    return message.getFirstSequence();
  }

  long getEndSequence() {
    return getFirstSequence() + Columns.countEvents(message);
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
