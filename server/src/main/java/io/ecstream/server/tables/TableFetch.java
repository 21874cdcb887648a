package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.MAX_FETCH_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PAYLOAD_FETCH_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.FetchTable;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.TablePart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Gets one serialized table from other nodes, a part at a time. A request that times out is
 * repeated to the next supplier, and whichever answers is asked for the following part.
 */
final class TableFetch {
  /**
   * @param baseId 0 if {@code bytes} are a snapshot, or the version that they are the changes of
   */
  record Result(long baseId, ByteString bytes) {}

  private final Network network;
  private final FetchTable.Builder request;

  /** The first is the one to ask. One that lacks the table is removed. */
  private final Deque<String> supplierIds;

  private final Consumer<Optional<Result>> completion;
  private final List<ByteString> parts = new ArrayList<>();
  private int totalBytes;
  private long timeoutNanos = PAYLOAD_FETCH_TIMEOUT_NANOS;
  private long sendNanos;
  private long progressNanos;
  private boolean isFinished;

  /** {@code completion} gets empty if no supplier has the table, or none answers. */
  TableFetch(
      Network network,
      long id,
      long baseId,
      List<String> supplierIds,
      Consumer<Optional<Result>> completion,
      long nowNanos) {
    this.network = network;
    this.supplierIds = new ArrayDeque<>(supplierIds);
    this.completion = completion;
    request = FetchTable.newBuilder().setId(id).setBaseId(baseId);
    progressNanos = nowNanos;
    sendRequest(nowNanos);
  }

  void handlePart(String senderId, TablePart part, long nowNanos) {
    if (isFinished || part.getId() != request.getId()) {
      return;
    }
    if (part.getIsMissing()) {
      boolean wasAsked = senderId.equals(supplierIds.peekFirst());
      if (supplierIds.remove(senderId) && wasAsked) {
        sendRequest(nowNanos);
      }
    } else if (isNextPart(part)) {
      parts.add(part.getContent());
      totalBytes = part.getTotalBytes();
      request.setBaseId(part.getBaseId()).setOffset(part.getOffset() + part.getContent().size());
      timeoutNanos =
          Math.clamp(
              2 * (nowNanos - progressNanos), PAYLOAD_FETCH_TIMEOUT_NANOS, MAX_FETCH_TIMEOUT_NANOS);
      progressNanos = nowNanos;
      supplierIds.remove(senderId);
      supplierIds.addFirst(senderId);
      if (!isComplete()) {
        sendRequest(nowNanos);
      }
    }
  }

  /** Returns true once it has called the completion. */
  boolean poll(long nowNanos) {
    if (isComplete()) {
      finishFetch(Optional.of(new Result(request.getBaseId(), ByteString.copyFrom(parts))));
    } else if (supplierIds.isEmpty() || nowNanos - progressNanos > MAX_FETCH_TIMEOUT_NANOS) {
      finishFetch(Optional.empty());
    } else if (nowNanos - sendNanos >= timeoutNanos) {
      timeoutNanos += PAYLOAD_FETCH_TIMEOUT_NANOS;
      supplierIds.addLast(supplierIds.removeFirst());
      sendRequest(nowNanos);
    }
    return isFinished;
  }

  private boolean isComplete() {
    return !parts.isEmpty() && request.getOffset() >= totalBytes;
  }

  private boolean isNextPart(TablePart part) {
    return part.getOffset() == request.getOffset()
        && (parts.isEmpty()
            ? part.getBaseId() == 0 || part.getBaseId() == request.getBaseId()
            : !isComplete()
                && part.getBaseId() == request.getBaseId()
                && part.getTotalBytes() == totalBytes);
  }

  private void sendRequest(long nowNanos) {
    supplierIds.removeIf(id -> !network.isConnected(id));
    if (!supplierIds.isEmpty()) {
      network.send(supplierIds.getFirst(), NodeMessage.newBuilder().setFetchTable(request).build());
    }
    sendNanos = nowNanos;
  }

  private void finishFetch(Optional<Result> result) {
    isFinished = true;
    completion.accept(result);
  }
}
