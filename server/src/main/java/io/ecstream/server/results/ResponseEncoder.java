package io.ecstream.server.results;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * Converts stored micro-batches to the encoding that one call accepts. The call must send each
 * response that has batches, in order. Used by one thread at a time.
 */
final class ResponseEncoder {
  /** Keeps a response of unpacked micro-batches below gRPC's default receive limit of 4 MiB. */
  private static final int MAX_UNPACKED_RESPONSE_BYTES = 3 << 20;

  private final SubscribeRequest request;
  private final StreamDictionary dictionary;

  ResponseEncoder(SubscribeRequest request, StreamDictionary dictionary) {
    this.dictionary = dictionary;
    this.request = request;
  }

  /** Returns whether {@link #encodeBatches} takes time for each row. */
  boolean convertsRows() {
    return request.getAcceptsIndexedStreams() || !request.getAcceptsPackedEvents();
  }

  /**
   * Returns an upper bound on the heap of the rows that {@link #encodeBatches} unpacks for {@code
   * entries}.
   */
  long estimateUnpackedBytes(List<ResultEntry> entries, long firstOffset, int maxBytes) {
    if (request.getAcceptsPackedEvents()) {
      long byteCount = 0;
      for (ResultEntry entry : entries) {
        if (entry.firstOffset < firstOffset || entry.chargedBytes > maxBytes) {
          byteCount += ReadBudget.estimateUnpackedBytes(entry);
        }
      }
      return byteCount;
    }
    LongSummaryStatistics sizes =
        entries.stream().mapToLong(ReadBudget::estimateUnpackedBytes).summaryStatistics();
    return Math.min(sizes.getSum(), MAX_UNPACKED_RESPONSE_BYTES + sizes.getMax());
  }

  /**
   * Returns at most {@code maxBytes} of the results from {@code firstOffset} on, and their
   * next_offset. They end before a text id that the call does not accept. Only a micro-batch that
   * does not fit alone is split.
   */
  SubscribeResponse.Builder encodeBatches(
      List<ResultBatch> batches, long firstOffset, int maxBytes) {
    int limitBytes =
        request.getAcceptsPackedEvents()
            ? maxBytes
            : Math.min(maxBytes, MAX_UNPACKED_RESPONSE_BYTES);
    SubscribeResponse.Builder response = SubscribeResponse.newBuilder().setNextOffset(firstOffset);
    int responseBytes = 0;
    for (ResultBatch stored : batches) {
      if (!request.getAcceptsTextIds() && hasTextIds(stored, firstOffset)) {
        break;
      }
      if (!ResultStore.isPlaceholder(stored)) {
        ResultBatch sliced = Columns.sliceResults(stored, firstOffset);
        ResultBatch batch =
            request.getAcceptsPackedEvents() ? sliced : EventPacker.unpackResults(sliced);
        responseBytes += batch.getSerializedSize();
        if (responseBytes > limitBytes) {
          if (response.getBatchesCount() == 0) {
            ResultBatch prefix = truncateBatch(EventPacker.unpackResults(batch), limitBytes);
            response.addBatches(prefix).setNextOffset(ResultStore.getEndOffset(prefix));
          }
          break;
        }
        response.addBatches(
            request.getAcceptsIndexedStreams() ? dictionary.indexStreams(batch) : batch);
      }
      response.setNextOffset(ResultStore.getEndOffset(stored));
    }
    return response;
  }

  /** Returns leading results of the unpacked {@code batch} that fit into {@code maxBytes}. */
  private static ResultBatch truncateBatch(ResultBatch batch, int maxBytes) {
    ResultBatch prefix = batch;
    while (prefix.getSerializedSize() > maxBytes) {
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
