package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.RowRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RunCommitTest {
  private static final RecordReference RECORD =
      RecordReference.newBuilder()
          .setId(RecordId.newBuilder().setSourceId("node").setIndex(1))
          .setPayloadBytes(1000)
          .build();

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void openProducer() {
    driver.openProducer("a", 0);
  }

  @Test
  void joinsTheAcceptedRequestsIntoMicroBatches() {
    // The third request repeats the second, and the last exceeds the limit by itself.
    commitRun(10, new int[][] {{0, 3}, {3, 4}, {3, 4}, {7, 3}, {10, 6}, {16, 11}});

    assertThat(listBatches())
        .extracting(
            OrderedBatch::getFirstOffset,
            OrderedBatch::getEventCount,
            OrderedBatch::getAcceptedRowsList)
        .containsExactly(
            tuple(0L, 10, List.of(createRows(0, 7), createRows(11, 3))),
            tuple(10L, 6, List.of(createRows(14, 6))),
            tuple(16L, 11, List.of(createRows(20, 11))));
  }

  @Test
  void aCommitOfAnEarlierFormatRemainsOneMicroBatch() {
    commitRun(0, new int[][] {{0, 400}, {400, 400}, {0, 400}});

    assertThat(listBatches())
        .extracting(OrderedBatch::getAcceptedRowsList)
        .containsExactly(List.of(createRows(0, 400), createRows(400, 400)));
  }

  @Test
  void chargesTheRecordOnceUntilItsLastMicroBatchIsReleased() {
    commitRun(10, new int[][] {{0, 10}, {10, 10}, {20, 10}});
    long charge = BacklogCharge.computeRecordCharge(RECORD.getPayloadBytes());
    assertThat(driver.state.getOrder().getChargedBytes()).isEqualTo(charge);

    driver.state.getOrder().advanceCheckpoint(Checkpoint.newBuilder().setNextBatch(2).build());
    driver.restoreFromSnapshot();

    BatchOrder order = driver.state.getOrder();
    assertThat(order.getChargedBytes()).isEqualTo(charge);
    assertThat(driver.state.isRecordObsolete(RECORD.getId())).isFalse();
    order.advanceCheckpoint(Checkpoint.newBuilder().setNextBatch(3).build());
    assertThat(order.getChargedBytes()).isZero();
    assertThat(driver.state.isRecordObsolete(RECORD.getId())).isTrue();
  }

  /** Each request is its first sequence and its number of events. */
  private void commitRun(int maxBatchEvents, int[][] requests) {
    CommitRecord.Builder commit =
        CommitRecord.newBuilder()
            .setRecord(RECORD)
            .setMaxBacklogBytes(Long.MAX_VALUE)
            .setMaxBatchEvents(maxBatchEvents);
    for (int[] request : requests) {
      commit.addRanges(
          MetadataDriver.createRange("a", 1, request[0], 0).toBuilder().setEventCount(request[1]));
    }
    driver.applyCommand(Command.newBuilder().setCommitRecord(commit));
  }

  private List<OrderedBatch> listBatches() {
    BatchOrder order = driver.state.getOrder();
    return LongStream.range(0, order.getNextBatch()).mapToObj(order::getBatch).toList();
  }

  private static RowRange createRows(int firstRow, int rowCount) {
    return RowRange.newBuilder().setFirstRow(firstRow).setRowCount(rowCount).build();
  }
}
