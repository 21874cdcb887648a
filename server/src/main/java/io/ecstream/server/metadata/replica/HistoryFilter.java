package io.ecstream.server.metadata.replica;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.NodeMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Withholds from a role the messages whose {@code history_position} its replica cannot verify. A
 * node that ran through a restore uses the same micro-batch numbers and offsets for other data.
 *
 * <p>An unknown segment is either discarded or newer than the replica's last, so such a message is
 * deferred until the replica's next segment. So is one with another skip count, whose models may
 * differ; see {@code SkipHistory}.
 */
public final class HistoryFilter {
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;
  private static final int QUEUE_BYTES_DIVISOR = 16;

  private record DeferredMessage(String senderId, NodeMessage message) {
    long getByteCount() {
      return (long) message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
    }
  }

  private final MetadataReplica replica;
  private final long maxDeferredBytes;
  private final BiConsumer<String, NodeMessage> handler;
  private final Queue<DeferredMessage> deferredMessages = new ArrayDeque<>();
  private long deferredBytes;

  /** {@code handler} gets the sender's id, and passes the controllers' messages to the replica. */
  public HistoryFilter(
      MetadataReplica replica, long maxQueueBytes, BiConsumer<String, NodeMessage> handler) {
    this.replica = replica;
    this.handler = handler;
    maxDeferredBytes = maxQueueBytes / QUEUE_BYTES_DIVISOR;
  }

  public void handleMessage(String senderId, NodeMessage message) {
    if (!isAcceptable(message)) {
      deferMessage(new DeferredMessage(senderId, message));
      return;
    }
    long previousToken = getSegmentToken();
    int previousSkipCount = getSkipCount();
    handler.accept(senderId, message);
    if (getSegmentToken() != previousToken || getSkipCount() != previousSkipCount) {
      List<DeferredMessage> messages = List.copyOf(deferredMessages);
      deferredMessages.clear();
      deferredBytes = 0;
      messages.forEach(deferred -> handleMessage(deferred.senderId(), deferred.message()));
    }
  }

  private boolean isAcceptable(NodeMessage message) {
    MetadataState state = replica.getState();
    HistoryPosition position = message.getHistoryPosition();
    return !message.hasHistoryPosition()
        || (position.getSkipCount() == getSkipCount()
            && (position.getSegmentToken() == getSegmentToken()
                || (state.getLineage().containsPosition(position, state.getAppliedCount())
                    && !state.getLineage().isRestoredAfter(position))))
        // A holder without metadata only reports the micro-batches as missing.
        || (message.hasDispatchRequest() && !replica.isDefinitionVerified());
  }

  private int getSkipCount() {
    return replica.getState().getSkips().getHistory().getCount();
  }

  private long getSegmentToken() {
    return replica.getState().getLineage().getLastSegment().getToken();
  }

  private void deferMessage(DeferredMessage deferred) {
    deferredMessages.add(deferred);
    deferredBytes += deferred.getByteCount();
    while (deferredBytes > maxDeferredBytes) {
      deferredBytes -= deferredMessages.remove().getByteCount();
    }
  }
}
