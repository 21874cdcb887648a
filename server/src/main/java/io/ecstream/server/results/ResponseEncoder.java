package io.ecstream.server.results;

import io.ecstream.packing.IndexedTextEncoder;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import java.util.List;

/**
 * Converts stored micro-batches to the encoding that one call accepts. The call must send each
 * response that has batches, in order. Used by one thread at a time.
 */
final class ResponseEncoder {
  /** Keeps a response of unpacked micro-batches below gRPC's default receive limit of 4 MiB. */
  private static final int MAX_UNPACKED_RESPONSE_BYTES = 3 << 20;

  private final SubscribeRequest request;
  private final IndexedTextEncoder streamEncoder = new IndexedTextEncoder();

  ResponseEncoder(SubscribeRequest request) {
    this.request = request;
  }

  /** Returns whether {@link #encodeBatches} takes time for each row. */
  boolean convertsRows() {
    return request.getAcceptsIndexedStreams() || !request.getAcceptsPackedEvents();
  }

  /**
   * Returns the results from {@code firstOffset} on and their next_offset. They end before a text
   * id that the call does not accept.
   */
  SubscribeResponse.Builder encodeBatches(List<ResultBatch> batches, long firstOffset) {
    SubscribeResponse.Builder response = SubscribeResponse.newBuilder().setNextOffset(firstOffset);
    int responseBytes = 0;
    for (ResultBatch stored : batches) {
      if (!request.getAcceptsTextIds() && hasTextIds(stored, firstOffset)) {
        break;
      }
      if (!ResultStore.isPlaceholder(stored)) {
        ResultBatch batch = encodeBatch(Columns.sliceResults(stored, firstOffset));
        responseBytes += batch.getSerializedSize();
        if (!request.getAcceptsPackedEvents() && responseBytes > MAX_UNPACKED_RESPONSE_BYTES) {
          if (response.getBatchesCount() == 0) {
            ResultBatch prefix = truncateBatch(batch);
            response.addBatches(prefix).setNextOffset(ResultStore.getEndOffset(prefix));
          }
          break;
        }
        response.addBatches(batch);
      }
      response.setNextOffset(ResultStore.getEndOffset(stored));
    }
    return response;
  }

  private ResultBatch encodeBatch(ResultBatch batch) {
    if (!request.getAcceptsPackedEvents()) {
      return EventPacker.unpackResults(batch);
    }
    return request.getAcceptsIndexedStreams()
        ? EventPacker.indexStreams(batch, streamEncoder)
        : batch;
  }

  /** Returns leading results of the unpacked {@code batch} that fit into one response. */
  private static ResultBatch truncateBatch(ResultBatch batch) {
    ResultBatch prefix = batch;
    while (prefix.getSerializedSize() > MAX_UNPACKED_RESPONSE_BYTES) {
      int rowCount = Columns.countResults(prefix) / 2;
      prefix =
          prefix.toBuilder()
              .setEvents(Columns.sliceEvents(prefix.getEvents(), 0, rowCount))
              .setPredictions(prefix.getPredictions().substring(0, rowCount * Double.BYTES))
              .build();
    }
    return prefix;
  }

  private static boolean hasTextIds(ResultBatch stored, long firstOffset) {
    ResultBatch batch =
        ResultStore.isPlaceholder(stored) ? stored : Columns.sliceResults(stored, firstOffset);
    return !batch.getEvents().getTextIds().isEmpty()
        || !batch.getPackedEvents().getTextIds().isEmpty();
  }
}
