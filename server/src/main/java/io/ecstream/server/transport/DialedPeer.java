package io.ecstream.server.transport;

import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The connections that this node opens to one peer, and the choice among them. Thread-safe. */
final class DialedPeer {
  private static final int MAX_SMALL_MESSAGE_BYTES = 16 << 10;

  /** Consecutive messages share a connection, and so their system calls, up to this size. */
  private static final int STRIPE_BYTES = 256 << 10;

  private final String address;
  private final Dialer smallMessageDialer;
  private final List<Dialer> bulkDialers;
  private final AtomicLong bulkBytes = new AtomicLong();

  /** The first of {@code dialers} carries small messages, or all if it is the only one. */
  DialedPeer(String address, List<Dialer> dialers) {
    this.address = address;
    smallMessageDialer = dialers.getFirst();
    bulkDialers = List.copyOf(dialers.subList(1, dialers.size()));
  }

  String getAddress() {
    return address;
  }

  void stopDialing() {
    smallMessageDialer.stopDialing();
    bulkDialers.forEach(Dialer::stopDialing);
  }

  boolean isConnected() {
    return smallMessageDialer.getSendQueue() != null;
  }

  /** Returns the queue for {@code message}, or null if there is no connection. */
  @Nullable SendQueue selectSendQueue(NodeMessage message) {
    SendQueue bulkQueue =
        message.getSerializedSize() > MAX_SMALL_MESSAGE_BYTES
            ? selectBulkQueue(message.getSerializedSize())
            : null;
    return bulkQueue != null ? bulkQueue : smallMessageDialer.getSendQueue();
  }

  /**
   * Returns the shortest queue. Those within a stripe of each other rotate, because an empty queue
   * says nothing about the bytes in its socket buffer.
   */
  private @Nullable SendQueue selectBulkQueue(int messageBytes) {
    long startIndex = bulkBytes.getAndAdd(messageBytes) / STRIPE_BYTES;
    SendQueue shortest = null;
    for (int step = 0; step < bulkDialers.size(); step++) {
      SendQueue queue =
          bulkDialers.get(Math.floorMod(startIndex + step, bulkDialers.size())).getSendQueue();
      if (queue != null
          && (shortest == null
              || queue.getQueuedBytes() + STRIPE_BYTES < shortest.getQueuedBytes())) {
        shortest = queue;
      }
    }
    return shortest;
  }
}
