package io.ecstream.client;

import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the Produce calls of one connection, in order, until the source has received
 * them. gRPC gets a message only when the socket has room. Otherwise it would copy every waiting
 * message to direct memory, and interleave them, so that all would arrive late.
 *
 * <p>Since they arrive in order, the receipt of one message is progress for all later ones. For the
 * I/O thread.
 */
final class SendQueue {
  /** gRPC gets this much, and the message that exceeds it, before the socket is checked again. */
  static final int MAX_FLUSH_BYTES = 256 << 10;

  private static final int CONGESTION_BYTES = 1 << 20;
  private static final long CONGESTION_NANOS = 100_000_000;

  /** A source confirms a received message within this time, even at its longest heartbeat delay. */
  private static final long MAX_CONFIRMATION_DELAY_NANOS = 250_000_000;

  private static final class Message {
    final Call call;
    final long byteCount;
    final long queuedNanos;

    /** The number of the call's requests before this message, and after it. */
    final long startCount;

    final long endCount;

    /** Null once gRPC has it, or the call has ended. */
    @Nullable ProduceRequest request;

    boolean isReceived;
    long receivedNanos;

    Message(Call call, ProduceRequest request, long byteCount, long queuedNanos) {
      this.call = call;
      this.request = request;
      this.byteCount = byteCount;
      this.queuedNanos = queuedNanos;
      startCount = call.requestCount;
      endCount = startCount + 1 + request.getBundledRequestsCount();
    }
  }

  /** The messages of one call. */
  final class Call {
    private final Consumer<ProduceRequest> writer;
    private final Runnable drainHandler;
    private final ArrayDeque<Message> unansweredMessages = new ArrayDeque<>(2);
    private final Queue<Message> unconfirmedMessages = new ArrayDeque<>(2);
    private long requestCount;
    private long answerCount;
    private boolean hasResponse;
    private boolean isEnded;

    private Call(Consumer<ProduceRequest> writer, Runnable drainHandler) {
      this.writer = writer;
      this.drainHandler = drainHandler;
    }

    boolean hasUnsentMessage() {
      return !unansweredMessages.isEmpty() && unansweredMessages.getLast().request != null;
    }

    /**
     * Returns whether the link stays busy even if the call waits for its answers. Before its first
     * answer, any waiting message counts, because nothing shows yet that the link is fast.
     */
    boolean isCongested(long nowNanos) {
      return !unsentMessages.isEmpty()
          && (answerCount == 0
              || unsentBytes > CONGESTION_BYTES
              || nowNanos - unsentMessages.element().queuedNanos > CONGESTION_NANOS);
    }

    /** Requires that the call has no unsent message. */
    void addMessage(ProduceRequest request, long byteCount, long nowNanos) {
      Message message = new Message(this, request, byteCount, nowNanos);
      requestCount = message.endCount;
      unansweredMessages.add(message);
      unconfirmedMessages.add(message);
      if (unsentMessages.isEmpty() && canWrite()) {
        writeMessage(message);
      } else {
        unsentMessages.add(message);
        unsentBytes += byteCount;
        writeMessages();
      }
    }

    /** Handles one response; the caller unbundles them. */
    void recordResponse(ProduceResponse response, long nowNanos) {
      hasResponse = true;
      switch (response.getStatus()) {
        case STATUS_RECEIVING -> progressNanos = nowNanos;
        case STATUS_HEARTBEAT -> confirmRequests(response.getReceivedRequestCount(), nowNanos);
        default -> {
          confirmRequests(++answerCount, nowNanos);
          if (!unansweredMessages.isEmpty()
              && unansweredMessages.getFirst().endCount <= answerCount) {
            unansweredMessages.removeFirst();
          }
        }
      }
    }

    /**
     * Returns when the source last received the call's oldest unanswered message, or bytes that
     * precede it or the start of the call. It is {@link Long#MIN_VALUE} if it has received none.
     */
    long getTransferNanos() {
      Message oldest = unansweredMessages.peekFirst();
      if (oldest == null) {
        return hasResponse ? Long.MIN_VALUE : progressNanos;
      }
      return oldest.isReceived ? oldest.receivedNanos : progressNanos;
    }

    /** Discards the unsent message. */
    void recordEnd() {
      isEnded = true;
      if (hasUnsentMessage()) {
        unsentBytes -= unansweredMessages.getLast().byteCount;
        unansweredMessages.getLast().request = null;
      }
      removeEndedMessages(sentMessages);
      removeEndedMessages(unsentMessages);
    }

    private void confirmRequests(long receivedCount, long nowNanos) {
      while (!unconfirmedMessages.isEmpty()
          && unconfirmedMessages.element().startCount < receivedCount) {
        Message message = unconfirmedMessages.remove();
        while (!message.isReceived && !sentMessages.isEmpty()) {
          Message earlier = sentMessages.remove();
          earlier.isReceived = true;
          earlier.receivedNanos = nowNanos;
          progressNanos = nowNanos;
        }
      }
    }
  }

  private final Supplier<SendMonitor> getMonitor;
  private final Executor executor;
  private final Runnable resumeTask = this::resumeWrites;
  private final Queue<Message> unsentMessages = new ArrayDeque<>();

  /** The messages that gRPC has got, and that the source is not known to have received. */
  private final Queue<Message> sentMessages = new ArrayDeque<>();

  private long unsentBytes;

  /** The bytes that gRPC has got since the last time that it was known to have flushed. */
  private long unflushedBytes;

  /** When the message that gRPC got last was queued. */
  private long lastQueuedNanos;

  private long progressNanos = Long.MIN_VALUE;

  /** {@code executor} must be the socket's thread, so that its tasks follow gRPC's flush. */
  SendQueue(Supplier<SendMonitor> getMonitor, Executor executor) {
    this.getMonitor = getMonitor;
    this.executor = executor;
  }

  /** {@code drainHandler} runs after {@code writer} has got a message that had to wait. */
  Call addCall(Consumer<ProduceRequest> writer, Runnable drainHandler) {
    return new Call(writer, drainHandler);
  }

  /** Returns for how long the oldest message that is known to be in transit has waited, or 0. */
  long getDelayNanos(long nowNanos) {
    removeEndedMessages(sentMessages);
    Message oldest = sentMessages.isEmpty() ? unsentMessages.peek() : sentMessages.peek();
    if (oldest == null) {
      return 0;
    }
    if (nowNanos - oldest.queuedNanos > MAX_CONFIRMATION_DELAY_NANOS) {
      return nowNanos - oldest.queuedNanos;
    }
    boolean isWaiting = !unsentMessages.isEmpty() || getMonitor.get().hasBacklog();
    return isWaiting ? nowNanos - lastQueuedNanos : 0;
  }

  private boolean canWrite() {
    return unflushedBytes < MAX_FLUSH_BYTES && !getMonitor.get().hasBacklog();
  }

  private void resumeWrites() {
    unflushedBytes = 0;
    writeMessages();
  }

  private void writeMessages() {
    while (!unsentMessages.isEmpty() && canWrite()) {
      Message message = unsentMessages.remove();
      unsentBytes -= message.byteCount;
      removeEndedMessages(unsentMessages);
      writeMessage(message);
      message.call.drainHandler.run();
    }
    if (!unsentMessages.isEmpty() && getMonitor.get().hasBacklog()) {
      getMonitor.get().addDrainTask(resumeTask);
    }
  }

  private void writeMessage(Message message) {
    ProduceRequest request = Objects.requireNonNull(message.request);
    message.request = null;
    sentMessages.add(message);
    lastQueuedNanos = message.queuedNanos;
    message.call.writer.accept(request);
    unflushedBytes += message.byteCount;
    if (unflushedBytes >= MAX_FLUSH_BYTES) {
      executor.execute(resumeTask);
    }
  }

  /** Removes only the first ones, since a source's failure ends thousands of calls at once. */
  private static void removeEndedMessages(Queue<Message> messages) {
    while (!messages.isEmpty() && messages.element().call.isEnded) {
      messages.remove();
    }
  }
}
