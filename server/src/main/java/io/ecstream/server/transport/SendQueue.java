package io.ecstream.server.transport;

import io.ecstream.server.wire.NodeMessage;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bounded outbound queue of one connection. Any thread offers messages. The I/O thread
 * serializes them in passes with one flush each, and starts a pass when the socket has taken the
 * previous one, so a slow peer holds little direct memory.
 */
final class SendQueue {
  private static final int TARGET_PASS_BYTES = 512 << 10;

  private final Channel channel;
  private final int maxQueuedBytes;
  private final TransportMetrics metrics;
  private final Queue<NodeMessage> messages = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isWriting = new AtomicBoolean();

  SendQueue(Channel channel, int maxQueuedBytes, TransportMetrics metrics) {
    this.channel = channel;
    this.maxQueuedBytes = maxQueuedBytes;
    this.metrics = metrics;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Queues {@code message}, of any size, unless the queue is already at its bound. */
  boolean offerMessage(NodeMessage message) {
    int frameBytes = FrameEncoder.getFrameBytes(message);
    if (queuedBytes.getAndAdd(frameBytes) >= maxQueuedBytes) {
      queuedBytes.addAndGet(-frameBytes);
      return false;
    }
    messages.add(message);
    schedulePass();
    return true;
  }

  private void schedulePass() {
    if (!isWriting.get() && isWriting.compareAndSet(false, true)) {
      channel.eventLoop().execute(this::writePass);
    }
  }

  private void writePass() {
    List<NodeMessage> pass = new ArrayList<>();
    long passBytes = 0;
    NodeMessage message;
    while (passBytes < TARGET_PASS_BYTES && (message = messages.poll()) != null) {
      pass.add(message);
      passBytes += FrameEncoder.getFrameBytes(message);
    }
    long writtenBytes = passBytes;
    try {
      FrameEncoder.writeFrames(channel, pass)
          .addListener(write -> finishPass(writtenBytes, write.isSuccess()));
    } catch (RuntimeException | OutOfMemoryError failure) {
      // Part of a frame may have been written, so the connection is unusable.
      channel.pipeline().fireExceptionCaught(failure);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void finishPass(long passBytes, boolean isWritten) {
    queuedBytes.addAndGet(-passBytes);
    if (isWritten) {
      metrics.sentBytes.add(passBytes);
    } else {
      metrics.droppedBytes.add(passBytes);
      channel.close();
    }
    isWriting.set(false);
    if (!messages.isEmpty()) {
      schedulePass();
    }
  }
}
