package io.ecstream.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A micro-batch of 10 MB must arrive whole, in responses that gRPC accepts by default. */
class ResponseSizeTest {
  private static final int GRPC_LIMIT_BYTES = 4 << 20;
  private static final int RESULT_COUNT = 10_000;

  private final List<ResultBatch> batches = List.of(createBatch());

  @Test
  void splitsAnUnpackedMicroBatch() {
    ResponseEncoder encoder =
        new ResponseEncoder(
            SubscribeRequest.getDefaultInstance(),
            new StreamDictionary(
                MemoryAccount.createForProcess().getBudget(MemoryUse.STREAM_DICTIONARIES)));
    for (long offset = 0; offset < RESULT_COUNT; ) {
      SubscribeResponse response =
          encoder.encodeBatches(batches, offset, Integer.MAX_VALUE).build();

      assertThat(response.getSerializedSize()).isLessThan(GRPC_LIMIT_BYTES);
      assertRows(response.getBatches(0), offset, response.getNextOffset());
      offset = response.getNextOffset();
    }
  }

  @Test
  void splitsTheMatchesOfAMicroBatch() {
    for (long offset = 0; offset < RESULT_COUNT; ) {
      FilterScan.Selection selection = scanBatches(1, offset).getFirst();

      assertThat(selection.results().getSerializedSize()).isLessThan(GRPC_LIMIT_BYTES);
      assertRows(selection.results().getRows(), offset, selection.endOffset());
      offset = selection.endOffset();
    }
  }

  @Test
  void boundsTheMatchesOfAllSubscribersTogether() {
    int subscriberCount = 30;
    for (long offset = 0; offset < RESULT_COUNT; ) {
      List<FilterScan.Selection> selections = scanBatches(subscriberCount, offset);

      long endOffset = selections.getFirst().endOffset();
      long totalBytes = 0;
      for (FilterScan.Selection selection : selections) {
        assertRows(selection.results().getRows(), offset, endOffset);
        totalBytes += selection.results().getSerializedSize();
      }
      assertThat(totalBytes).isLessThan(5 << 20);
      offset = endOffset;
    }
  }

  private List<FilterScan.Selection> scanBatches(int queryCount, long offset) {
    StreamFilter filter = StreamFilter.newBuilder().addPrefixes("s").build();
    FilterScan.Query query =
        new FilterScan.Query(new SubscriptionFilter(filter), offset, ResultStore.MAX_READ_BYTES);
    return new FilterScan(new FilterIndex(List.of(filter)), Collections.nCopies(queryCount, query))
        .scanBatches(batches);
  }

  private static void assertRows(ResultBatch rows, long startOffset, long endOffset) {
    assertThat(Columns.viewColumn(rows.getEvents().getEventIds()).getLong()).isEqualTo(startOffset);
    assertThat(Columns.countEvents(rows.getEvents())).isEqualTo(endOffset - startOffset);
    assertThat(rows.getPredictions().size()).isEqualTo((endOffset - startOffset) * Double.BYTES);
  }

  /** Each event id equals its offset. */
  private static ResultBatch createBatch() {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int offset = 0; offset < RESULT_COUNT; offset++) {
      events.addEvent(Event.createUnlabelled("s".repeat(1_000), offset));
    }
    return ResultBatch.newBuilder()
        .setEvents(events.takeColumns())
        .setPredictions(ByteString.copyFrom(new byte[RESULT_COUNT * Double.BYTES]))
        .build();
  }
}
