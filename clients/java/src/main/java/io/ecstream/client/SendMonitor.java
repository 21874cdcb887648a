package io.ecstream.client;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Follows the writes of one socket, since gRPC reports only whole messages. A full socket accepts
 * further bytes only when the peer has acknowledged earlier ones. For the socket's thread.
 */
final class SendMonitor {
  /** No ping or small request has this size. */
  static final int MIN_BULK_BYTES = 16 << 10;

  private final Executor executor;
  private final Set<Runnable> drainTasks = new LinkedHashSet<>();
  private long bulkWriteCount;
  private boolean hasBacklog;

  /** {@code executor} is the socket's thread. */
  SendMonitor(Executor executor) {
    this.executor = executor;
  }

  /** Returns the socket that reports to this monitor. Call it once. */
  Channel createChannel() {
    return new NioSocketChannel() {
      @Override
      protected void doWrite(ChannelOutboundBuffer buffer) throws Exception {
        long pendingBytes = buffer.totalPendingWriteBytes();
        super.doWrite(buffer);
        recordWrite(pendingBytes, buffer.isEmpty());
      }

      @Override
      protected void doClose() throws Exception {
        endBacklog();
        super.doClose();
      }
    };
  }

  /** After an incomplete write, Netty writes again only once the socket has room. */
  void recordWrite(long pendingBytes, boolean isComplete) {
    if (hasBacklog || pendingBytes >= MIN_BULK_BYTES) {
      bulkWriteCount++;
    }
    if (!isComplete) {
      hasBacklog = true;
    } else if (hasBacklog) {
      endBacklog();
    }
  }

  /** Returns a number that grows while a large message is being sent. */
  long getBulkWriteCount() {
    return bulkWriteCount;
  }

  /** Returns whether bytes wait for room in the socket. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Runs {@code task} once, when the current backlog has ended. */
  void addDrainTask(Runnable task) {
    drainTasks.add(task);
  }

  private void endBacklog() {
    hasBacklog = false;
    drainTasks.forEach(executor::execute);
    drainTasks.clear();
  }
}
