package io.ecstream.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Follows the writes of one socket, since gRPC reports only whole messages. A full socket accepts
 * further bytes only when the peer has acknowledged earlier ones. For the socket's thread.
 */
final class SendMonitor {
  /** No ping or small request has this size. */
  static final int MIN_BULK_BYTES = 16 << 10;

  private static final int MAX_QUEUED_BYTES = 1 << 20;

  /** A link is slow if it takes bytes of a backlog that is this old. */
  private static final long SLOW_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The kernel takes bytes only once a third of its buffer is free, and then has to send them. */
  private static final long SLOW_LINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The bytes of the messages since the socket last had nothing to write. */
  private long queuedBytes;

  private long bulkWriteCount;
  private boolean hasBacklog;
  private long backlogStartNanos;
  private boolean hasSlowWrite;
  private long slowWriteNanos;

  /** Returns the socket that reports to this monitor. Call it once. */
  Channel createChannel() {
    return new NioSocketChannel() {
      @Override
      protected void doWrite(ChannelOutboundBuffer buffer) throws Exception {
        long pendingBytes = buffer.totalPendingWriteBytes();
        super.doWrite(buffer);
        recordWrite(pendingBytes, buffer.isEmpty(), System.nanoTime());
      }
    };
  }

  void recordMessage(long byteCount) {
    queuedBytes += byteCount;
  }

  /** After an incomplete write, Netty writes again only once the socket has room. */
  void recordWrite(long pendingBytes, boolean isComplete, long nowNanos) {
    if (hasBacklog || pendingBytes >= MIN_BULK_BYTES) {
      bulkWriteCount++;
    }
    if (!hasBacklog) {
      backlogStartNanos = nowNanos;
    } else if (nowNanos - backlogStartNanos >= SLOW_BACKLOG_NANOS) {
      hasSlowWrite = true;
      slowWriteNanos = nowNanos;
    }
    hasBacklog = !isComplete;
    queuedBytes = isComplete ? 0 : queuedBytes;
  }

  /** Returns a number that grows while a large message is being sent. */
  long getBulkWriteCount() {
    return bulkWriteCount;
  }

  boolean isCongested() {
    return queuedBytes > MAX_QUEUED_BYTES;
  }

  /** Returns whether the link delivers bytes, but more slowly than they are sent. */
  boolean isLinkSlow(long nowNanos) {
    return hasSlowWrite && nowNanos - slowWriteNanos < SLOW_LINK_TIMEOUT_NANOS;
  }
}
