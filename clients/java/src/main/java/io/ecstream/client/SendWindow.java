package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ProduceRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The hand-over from sending threads to the I/O thread: it assigns sequence numbers, batches single
 * events into requests and bounds the bytes that uncommitted events retain. Thread-safe.
 *
 * <p>A call is admitted whole while the window is below its bound, so the bound can be exceeded by
 * one call, and a large call cannot starve.
 */
final class SendWindow {
  private final ProduceRequest template;
  private final int maxRequestEvents;
  private final long maxBytes;
  private final Listener listener;
  private final EventColumnsBuilder openBatch = new EventColumnsBuilder();
  private List<CompletableFuture<Long>> openFutures = new ArrayList<>();
  private long openBytes;
  private List<PendingRequest> sealedRequests = new ArrayList<>();
  private ByteString cursor;
  private long sealedSequence;
  private long reportedSequence;
  private long usedBytes;
  private boolean isClosed;
  private boolean hasFailedFutures;
  private @Nullable ClientException failure;

  /** Is called with the window's lock held. */
  interface Listener {
    /** {@link #takeRequests} has something to return. */
    void onRequestsSealed();

    /** A batch of single events is waiting for {@link #sealBatch}. */
    void onBatchOpened();
  }

  /**
   * Creates an empty window.
   *
   * @param template the producer id and epoch, and the committed sequence and cursor
   */
  SendWindow(ProduceRequest template, int maxRequestEvents, long maxBytes, Listener listener) {
    this.template = template;
    this.maxRequestEvents = maxRequestEvents;
    this.maxBytes = maxBytes;
    this.listener = listener;
    this.cursor = template.getCursor();
    this.sealedSequence = template.getFirstSequence();
    this.reportedSequence = template.getFirstSequence();
  }

  /** Waits for free capacity, and then returns {@code addition}'s value. */
  synchronized <T> T addWhenFree(Supplier<T> addition) throws InterruptedException {
    while (!hasCapacity()) {
      wait();
    }
    return addition.get();
  }

  /** Returns {@code addition}'s value if there is free capacity. */
  synchronized <T> Optional<T> addIfFree(Supplier<T> addition) {
    return hasCapacity() ? Optional.of(addition.get()) : Optional.empty();
  }

  synchronized CompletableFuture<Long> addEvent(Event event) {
    CompletableFuture<Long> future = new CompletableFuture<>();
    boolean isIdle = usedBytes == 0;
    int byteCount = openBatch.addEvent(event);
    openFutures.add(future);
    openBytes += byteCount;
    usedBytes += byteCount;
    if (isIdle || openFutures.size() == maxRequestEvents) {
      sealBatch();
    } else if (openFutures.size() == 1) {
      listener.onBatchOpened();
    }
    return future;
  }

  /** Adds a request for each slice. */
  synchronized CompletableFuture<Long> addSlices(List<EncodedSlice> slices) {
    sealBatch();
    CompletableFuture<Long> future = new CompletableFuture<>();
    for (int index = 0; index < slices.size(); index++) {
      EncodedSlice slice = slices.get(index);
      cursor = Objects.requireNonNullElse(slice.cursor(), cursor);
      sealRequest(slice.events(), index == slices.size() - 1 ? List.of(future) : List.of());
    }
    return future;
  }

  /** Sets the cursor that follows the events added so far, and returns their end sequence. */
  synchronized long replaceCursor(ByteString newCursor) {
    sealBatch();
    cursor = newCursor;
    return sealedSequence;
  }

  /** Turns the single events added so far into a request. */
  synchronized void sealBatch() {
    if (!openFutures.isEmpty()) {
      sealRequest(
          EventPacker.encodeRequest(openBatch.takeColumns(), maxRequestEvents), openFutures);
      usedBytes -= openBytes;
      openFutures = new ArrayList<>();
      openBytes = 0;
    }
  }

  synchronized List<PendingRequest> takeRequests() {
    List<PendingRequest> requests = sealedRequests;
    sealedRequests = new ArrayList<>();
    return requests;
  }

  synchronized long getNextSequence() {
    return sealedSequence + openFutures.size();
  }

  /** Frees the bytes of committed requests. Their futures' callbacks may send again. */
  synchronized void releaseRequests(List<PendingRequest> requests) {
    for (PendingRequest request : requests) {
      usedBytes -= request.getRetainedBytes();
    }
  }

  /** Wakes the waiting threads, once the futures below {@code endSequence} are complete. */
  synchronized void reportCommit(long endSequence) {
    reportedSequence = endSequence;
    notifyAll();
  }

  /** Returns whether the events added so far were committed within {@code timeoutNanos}. */
  synchronized boolean flush(long timeoutNanos) throws InterruptedException {
    if (awaitCommit(timeoutNanos)) {
      return true;
    }
    if (hasFailedFutures) {
      throwIfFailed();
    }
    return false;
  }

  /** Like {@link #flush}, but returns false after a failure. */
  synchronized boolean awaitCommit(long timeoutNanos) throws InterruptedException {
    sealBatch();
    long targetSequence = sealedSequence;
    long startNanos = System.nanoTime();
    while (reportedSequence < targetSequence) {
      long remainingNanos = Math.max(0, timeoutNanos) - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0 || hasFailedFutures) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    return true;
  }

  /** Rejects further events. */
  synchronized void close() {
    isClosed = true;
    notifyAll();
  }

  /** Rejects further events with {@code cause}, and returns the requests not yet taken. */
  synchronized List<PendingRequest> recordFailure(ClientException cause) {
    failure = cause;
    sealBatch();
    notifyAll();
    return takeRequests();
  }

  /** Ends each flush. Call it once the futures of all uncommitted events have failed. */
  synchronized void releaseFailedRequests() {
    hasFailedFutures = true;
    notifyAll();
  }

  /** Throws if events are uncommitted. Call it after {@link #recordFailure}. */
  synchronized void throwIfIncomplete() {
    if (reportedSequence < sealedSequence) {
      throw Objects.requireNonNull(failure).createCopy();
    }
  }

  private boolean hasCapacity() {
    throwIfFailed();
    if (isClosed) {
      throw new IllegalStateException("producer '" + template.getProducerId() + "' is closed");
    }
    return usedBytes < maxBytes;
  }

  synchronized void throwIfFailed() {
    if (failure != null) {
      throw failure;
    }
  }

  private void sealRequest(ProduceRequest events, List<CompletableFuture<Long>> futures) {
    ProduceRequest message =
        template.toBuilder()
            .setFirstSequence(sealedSequence)
            .setCursor(cursor)
            .mergeFrom(events)
            .build();
    sealedSequence += Columns.countEvents(events);
    PendingRequest request = new PendingRequest(message, futures);
    usedBytes += request.getRetainedBytes();
    sealedRequests.add(request);
    if (sealedRequests.size() == 1) {
      listener.onRequestsSealed();
    }
  }
}
