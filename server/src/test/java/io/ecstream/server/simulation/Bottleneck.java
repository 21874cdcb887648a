package io.ecstream.server.simulation;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiPredicate;

/**
 * A link, or the CPU of a host, that serves a limited number of bytes a second. Its connections get
 * equal shares, and each delivers its messages in order.
 */
final class Bottleneck {
  private static final int PACKET_BYTES = 500;
  private static final Connection SHARED_CONNECTION = new Connection("", "", true);

  /** Sources and sinks have separate connections for bulk messages. */
  record Connection(String senderId, String receiverId, boolean isBulk) {}

  private record Delivery(long endByteIndex, Runnable task) {}

  private static final class SendQueue {
    final Queue<Delivery> deliveries = new ArrayDeque<>();
    long offeredBytes;
    long sentBytes;
  }

  private final Scheduler scheduler;
  private final BiPredicate<String, String> route;
  private final long bytesPerSecond;
  private final long maxQueuedBytes;
  private final boolean hasSharedQueue;
  private final LinkedHashMap<Connection, SendQueue> queues = new LinkedHashMap<>();
  private long totalSentBytes;

  /**
   * Creates an idle bottleneck.
   *
   * @param route accepts the senders and receivers whose traffic passes it
   * @param maxQueuedBytes a connection refuses messages while it has queued this many bytes
   * @param hasSharedQueue whether all connections wait in one queue, as in a router or a tunnel
   */
  Bottleneck(
      Scheduler scheduler,
      BiPredicate<String, String> route,
      long bytesPerSecond,
      long maxQueuedBytes,
      boolean hasSharedQueue) {
    this.scheduler = scheduler;
    this.route = route;
    this.bytesPerSecond = bytesPerSecond;
    this.maxQueuedBytes = maxQueuedBytes;
    this.hasSharedQueue = hasSharedQueue;
  }

  /** Returns the share of its capacity that it has used in its first {@code duration}. */
  double computeUtilization(Duration duration) {
    return totalSentBytes * 1e3 / (double) (bytesPerSecond * duration.toMillis());
  }

  boolean carriesConnection(Connection connection) {
    return !connection.senderId().equals(connection.receiverId())
        && route.test(connection.senderId(), connection.receiverId());
  }

  /** Runs {@code delivery} once {@code byteCount} bytes have passed; false if the queue is full. */
  boolean offerMessage(Connection connection, int byteCount, Runnable delivery) {
    boolean wasIdle = queues.isEmpty();
    SendQueue queue =
        queues.computeIfAbsent(
            hasSharedQueue ? SHARED_CONNECTION : connection, _ -> new SendQueue());
    if (queue.offeredBytes - queue.sentBytes >= maxQueuedBytes) {
      return false;
    }
    queue.offeredBytes += byteCount;
    queue.deliveries.add(new Delivery(queue.offeredBytes, delivery));
    if (wasIdle) {
      startPacket();
    }
    return true;
  }

  private void startPacket() {
    SendQueue queue = queues.firstEntry().getValue();
    long byteCount = Math.min(PACKET_BYTES, queue.offeredBytes - queue.sentBytes);
    scheduler.schedule(byteCount * 1_000_000_000 / bytesPerSecond, () -> finishPacket(byteCount));
  }

  private void finishPacket(long byteCount) {
    Map.Entry<Connection, SendQueue> entry = queues.pollFirstEntry();
    SendQueue queue = entry.getValue();
    queue.sentBytes += byteCount;
    totalSentBytes += byteCount;
    while (!queue.deliveries.isEmpty()
        && queue.deliveries.element().endByteIndex() <= queue.sentBytes) {
      queue.deliveries.remove().task().run();
    }
    if (!queue.deliveries.isEmpty()) {
      queues.put(entry.getKey(), queue);
    }
    if (!queues.isEmpty()) {
      startPacket();
    }
  }
}
