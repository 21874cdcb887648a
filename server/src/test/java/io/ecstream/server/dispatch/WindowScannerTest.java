package io.ecstream.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.RowRange;
import io.ecstream.server.wire.SinkProgress;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class WindowScannerTest {
  private final Job job = Job.withDefaults(List.of(new Feature("x", 0, 1)));
  private final BatchMemory memory = new BatchMemory(new JobCatalog(job, MetadataState::new), 2);
  private final WindowScanner scanner = new WindowScanner(memory);
  private final BatchOrder order = new MetadataState().getOrder();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsTheSameEndAsASumOverEveryEntry() {
    for (int runIndex = 0; runIndex < 50; runIndex++) {
      appendRun(runIndex);
      for (int count = 0; count < 100; count++) {
        SinkProgress window =
            SinkProgress.newBuilder()
                .setSinkPair(random.nextInt(2))
                .setNextBatch(random.nextLong(order.getNextBatch() + 2))
                .setWindowBytes(8L * random.nextInt(200))
                .build();
        int batchLimit = random.nextInt(40);

        assertThat(scanner.findEndBatch(window, batchLimit, order))
            .isEqualTo(sumEntries(window, batchLimit));
      }
    }
  }

  private long sumEntries(SinkProgress window, int batchLimit) {
    long endBatch = window.getNextBatch();
    long maxEndBatch = Math.min(order.getNextBatch(), endBatch + batchLimit);
    for (long bytes = 0; endBatch < maxEndBatch && bytes < window.getWindowBytes(); endBatch++) {
      bytes += memory.computeWindowBytes(order.getBatch(endBatch), window.getSinkPair());
    }
    return endBatch;
  }

  private void appendRun(int runIndex) {
    order.appendBatch(
        OrderedBatch.newBuilder()
            .setRecord(RecordReference.newBuilder().setId(RecordId.newBuilder().setIndex(runIndex)))
            .setSinkPair(random.nextInt(2))
            .setEventCount(1)
            .addAcceptedRows(RowRange.newBuilder().setRowCount(1)));
    for (int firstRow = 1; random.nextInt(4) > 0; ) {
      int eventCount = random.nextInt(1, 10);
      assertThat(order.tryExtendLastSpan(firstRow, eventCount, random.nextInt(2), 0)).isTrue();
      firstRow += eventCount;
    }
  }
}
